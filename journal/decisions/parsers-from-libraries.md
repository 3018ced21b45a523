# TOML and Protocol Buffers come from libraries

The configuration file had a parser of 197 lines of our own, written after CLI11's had misread files (N940). It also took forms that are not TOML: words without quotes, lists without brackets, and flags without values.
Each of those needed a further rule, such as whether `rack#1` holds a comment. The documents only ever promised TOML.

toml++ now reads the file, and 45 lines turn its values into command-line words. Keeping the lax forms would have meant keeping the parser, so they are refused, with the line and an example.
One reading changed: an unquoted `id = 1_12` is the number 112, as TOML says.

etcd's log is read with protozero. The four functions around it stay, since their callers want fields by number. Both libraries are headers only, so the wheel gains no shared library. Neither was timed: neither is on a hot path.
