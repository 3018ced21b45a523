# N742. Clients talked to another cluster, to which a host had been moved

Found by a tester.

## How it showed

Two clusters shared their certificates, and a host was moved from one to the other as the guide says. A new Python client of the first then sent one request in six to the second, and took the answer as final:
`Unauthorized` for a valid token, `NotFound` for an accepted job, the other cluster's job for a name, and a submission that was accepted there. The command could do the same if the host moved while it waited.

## Cause

A cluster lists a retired node for good, and the client tries a dead node again after 30 s. Nodes tell clusters apart since L7, but no client did.

## Fix

The list of nodes names its cluster. The Python client and the command say that name in every later request, and a node of another cluster answers 503 before it looks at the token. They then ask another node.

## Test

`test_a_folder_keeps_its_results_among_the_nodes_of_another_cluster`, which now also tries the clients.

## Cost

A field `cluster` in `GET /v1/nodes`, and an optional header `Harrow-Cluster`. A client must connect again after its cluster is founded anew. An address that the user gives is still believed in the first request.
