# Inputs in parts

## The problem

Every member got a copy of the whole leaf file, in complex doubles. Real matrices of 0.75 GiB took 14 times that on seven nodes. 10,000 spin glasses of 16 × 16 would have put 10 GB on the disks of 32 nodes, for 154 MB of input.

## Real numbers

The writer streams, so it does not know whether a tensor is real until its end. A second pass would double the time of unpacking. So the file has stretches: it starts real, turns complex at the first value that needs it, and turns back only at the start of a large tensor.
That bounds the index by the number of tensors. An imaginary part of -0 counts as complex, so no bit changes. A file of format 2 is one complex stretch.

Quotas and the room for unpacking still count complex doubles, since they are applied before anything is inflated.

## Parts

| option | why not |
|---|---|
| A blob for each part | Repair, backups and the collector would each have thousands of records for a job, and the parts depend on the gang. |
| Work out the ranges from the plan, and fetch them first | It repeats the loader's logic, for slices and samples too. |
| **Fetch chunks as the loader reads them** | Chosen. The planner already loads large leaves in the file's order, and each page has a checksum that is tied to the job. |

There is one rule for trouble: after any damage or silence the member fetches a whole, checked copy, by the old path. That path already knows about repair and missing inputs.

Small files, and those of which a member would read most, are still copied whole, since relays then spare the three holders and the copy outlasts the gang.
The price of parts is that every gang reads from the holders directly, and a new gang reads its part again.

Samples are sorted at acceptance, so that a task's values are one stretch. As uploaded, 80 samples of 16 × 16 lie in 480 places.

Four real matrices of 2048² on a gang of seven took 27.5 s before, and 14.2 s after, on three overloaded cores. Other changes fell between those runs, and the disks' peak was not measured.
