# The heavy night, on separate machines

## The questions

One machine cannot answer these, since its nodes share cores and send nothing over a link.

1. What does a gang wait for, when jobs take minutes and fill a cluster with one node to a host? Why does the nodes' probe read a third to a half of what plain TCP carries?
   One night on 96 machines gives the table and a trace of every gang. Changes to one gang are then tried on 16 machines or fewer.
2. How much faster is the night than at 37f04efe, on the same 96 machines, in alternation?
3. How does it run at full size, on about 500 machines, with three kills?
