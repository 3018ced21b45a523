# W3. Workers forked from a client got each other's results

Found by the review of `6b9627d`, independently of the code.

## How it showed

Under `multiprocessing.Pool`, 16 to 28 of 64 jobs gave another job's number. Other workers hung, or raised `JSONDecodeError`.

## Cause

A forked child inherited the client's open connections. Several processes wrote to one socket, each read whichever reply came next, and
nothing tied a reply to its request. A lock that another thread held at the fork also stayed locked in the child for ever.

## Fix

Connections and locks are kept by process id, so a child makes its own (`PerProcess`, in `python/harrow/transport.py`). Independently of that, each
request carries a random `Harrow-Request-Id`, which the node gives back. A reply with another id is dropped with its connection, and the request is repeated.

## Test

`tests/test_shared_client.py`: real forked workers, a child's connection seen from the server, and a server that answers another request.

## Cost

One header each way. The client now uses httpcore directly, which httpx already needed, and so takes httpx 0.25.1 or later.

Checked independently of the code: with TLS, children and grandchildren were forked while three threads of the parent made requests, used the parent's jobs, and exited normally.
Others left the parent's `with LocalCluster`, or contracted without a cluster. Every answer was right, and the parent was served afterwards.
