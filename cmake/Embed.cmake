# Writes the files of FOLDER to OUTPUT as C++ initializers: {"name", "content"}, one for each.
#   cmake -DFOLDER=... -DOUTPUT=... -P Embed.cmake

file(GLOB names RELATIVE ${FOLDER} ${FOLDER}/*)
file(WRITE ${OUTPUT} "")
foreach(name ${names})
  file(READ ${FOLDER}/${name} content)
  file(APPEND ${OUTPUT} "{\"${name}\", R\"embedded(${content})embedded\"},\n")
endforeach()
