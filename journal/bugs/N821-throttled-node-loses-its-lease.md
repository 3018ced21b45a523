# N821. A test of a throttled gang fails on crowded cores

Found by a developer.

## How it showed

`test_the_range_of_a_throttled_gang_is_run_twice_and_counted_once` finds no "runs it too" in the logs. Its scene did so once in six runs beside two busy loops on each core. The test has not failed in a whole run of the tests.

## Cause

The test lets a node run for 3 ms in every 300. On a crowded core the node gets less than that, and loses its lease. Its range then goes to another gang as after any failure, and is not run twice. The job ends all the same.

## Fix

A throttle that counts processor time was tried. Beside busy loops one run of each took minutes, and both passed, so nothing showed that it helps.
The node is now started with [a speed limit](../decisions/speed-limit.md), which holds only its computing. The job and the assertions are the same.
