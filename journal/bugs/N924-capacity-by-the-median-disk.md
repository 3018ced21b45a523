# N924. One paused node shrank the disks sixtyfold, and a user's job was refused

Found by a tester.

## How it showed

Four nodes had 4 GiB of disk, and three 100 MiB. While a large one was paused, a user with 122 MiB of results had a tiny job refused for good, and was told to delete jobs.

## Cause

The capacity of which a user may take half was the median room of the live nodes, times the number of nodes.

## Fix

It is summed from each node's own room, whether it is live or not. No disk counts for more than the third largest, since copies are placed at random, and on different disks.

The first form of this assumed the best placement. A second tester showed that with two large disks and seven small ones, one user could then fill all the small ones and keep others out.

## Test

`BlobCapacity.CountsEachDiskAsItIsWhicheverNodesAreAway`

## Cost

With only three or four large disks, one user can fill the small ones. If fewer than three large ones are then live, large results wait for them.
