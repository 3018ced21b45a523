# F11: curl and browsers gave their token to whoever had a dead node's address

A default local cluster spoke plain HTTP. Harrow's own clients verify a server with [a hello](../../docs/formats/hello.md),
but curl sends its token first. Killing a node and listening at its address yielded the administrator's token.

| option | |
|---|---|
| TLS for everything, as `--tls` does | It costs 8 to 13% more processor time and 5 MiB of a 64 MiB node's room for planning, to encrypt what never leaves the host. And `harrow.connect(addresses, token)`, with no `ca_file`, would stop working. |
| A Unix socket | Browsers cannot use one. |
| Serve TLS, and go on serving plain HTTP too | A script with `http://` would go on working, and so go on leaking. |
| **Serve TLS, and plain HTTP only on a connection that began with a hello** | Chosen. Every way that works verifies the server. Nodes, the command and Python do exactly what they did. |

The authority of a local cluster has name constraints, for 127.0.0.0/8 and `localhost`, and is only for servers. So a browser that imports it
cannot be deceived about any other site. A node's certificate must then leave out its host's name, or the whole of it would be refused.
`harrow certificates` cannot know its future hosts' names, and its authority has no constraints.

A kept folder from before this change is given the same protection by its next `harrow up`.

## What it costs

- No processor time, unless a client uses TLS: 0.7 to 1.5 ms for each connection, as [measured before](../decisions/security.md).
- 2 MiB of the memory for planning, kept for clients' sessions. Pools and plans are unchanged.
- Scripts with `curl http://` must say `https://` and `--cacert`. The refusal tells them so.

## The switches

- `--tls` refuses the hello too. Use it to try what clients of a cluster across hosts need.
- `--tcp-only` puts the nodes' own traffic inside TLS and AES-GCM. Use it to measure what production spends.
- `--allow-http` is the old behaviour, for a laptop on which importing a certificate is not worth the trouble.

`tests/test_impostors.py` has the tests. The one with curl had been an expected failure.
