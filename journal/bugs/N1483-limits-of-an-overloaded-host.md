# N1483. On an overloaded host, jobs stand still and gangs break (open)

Found by [the soak and the independent check](../measurements/promises-checked-again.md). These failures had been listed as limits, with no test.

## How it shows

`HARROW_OVERLOAD=1 pytest tests/faults/test_overloaded_host.py` sets each scene. It is outside `make test`, since it starves three cores for ten minutes, and its outcome depends on the machine. One run each, on shared cores:

| first seen as | the scene | outcome |
|---|---|---|
| 94 s to resume, at 20 to 45 times the cores | Nine nodes on three cores with 90 busy loops, and a kill | **Fails:** no node answered the client for 120 s. |
| No step for 84 s, on nine nodes and three cores | The same without the loops | Passes: 2 s. That job's saves had left it little time, which is [N1482](N1482-saves-took-most-of-the-time.md). |
| A small job waited 180 s | One beside a job on all nine nodes, with three loops | Passes. |
| A job had not ended 180 s after two members hung | Two hung members, with three loops | Passes: its longest standstill was 27 s. |
| A gang of 1,024 needs 32 cores | A gang of 384 on three cores | **Fails:** it broke three times in a minute, and three leases ended. One of 192 on two cores did not break. |
| Tensors crowded the voters off the links | A gang of 24, where all traffic shares 5 MB/s | **Fails:** it broke once, and a write and a status took 56 s. No lease ended. |

A pass does not show that the first sighting is cured, since none of those was ever repeated at will.

## Cause

By the code, not traced in these runs. A node that gets no processor or no bandwidth for seconds cannot be told from one that has failed.
A node's threads also step back by 9 to 19 in niceness, so that etcd goes first. Beside other programs, those that answer calls thus get a twelfth of a share, and those that compute a seventieth.

## What has been tried

[F15](F15-a-gang-broke-with-no-fault.md#a-starved-host) gave grace to a host's late members, and a higher priority to reports. These were considered since, and not built:

| | why not |
|---|---|
| Longer timeouts | A real failure would be found later, and miss the same 60 s. |
| No stepping back | Hundreds of members would starve etcd. Only root can raise etcd in its place. |

## The cap of a small node with TLS

That was listed among these limits too, but the one sighting was before [N603](N603-clients-tls-was-not-counted.md)'s fix. The scene was set again, on nodes of 32 MiB: a full gang, five submissions, and crowds of users who do not read.
The fullest node reached 27.5 MiB with TLS, and 29.9 without, in one run each.
