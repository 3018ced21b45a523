# Cheaper encryption between hosts

With [gang links encrypted](../bugs/F12-tensors-in-the-clear.md), OpenSSL took 16% of the cores under `--tcp-only`. All figures are from four cores of a shared, crowded Zen 5, so they compare
`perf`'s samples within a run, and few were repeated. The engine's are for a lattice of `night --small` on 32 members, which sends 5.5 GB and computes for about 10 CPU s.

## The cipher

| change | gain by itself |
|---|---|
| **Intel's IPsec library,** which uses VAES, with OpenSSL for other processors. | The cipher fell from 0.34 of the computing's time, on another lattice, to 0.13. Decrypting runs at 13 to 16 GB/s; `openssl speed` gave 3.3. |
| **Encrypting only what the socket has room for,** in segments of 33 KiB | Encrypting took 3.0 times as long as decrypting, and now 1.9: 1.6 CPU s became 0.9 to 1.0, in two alternating runs. |
| Fetching the next 3 KiB while encrypting ("Try fetching ahead while encrypting") | 0.98 s became 0.65, but much of that came back in the loop that fetches. Reverted. |
| Resuming a record with plain counter mode | OpenSSL's is no faster than the whole of the other library's GCM. Not built. |

Encrypting is still the slower, probably because its source has left the cache. The roofline, with two passes of the cipher and two copies, is about 0.25 CPU s a GB.
We are at about 0.8. The rest is TCP itself, the zeroing of its pages, and waking the thread that reads.

## OCB in place of GCM

**This was built, and taken back:** a node with it could not share a gang with one of format 7, so a cluster could not have been upgraded host by host.

**The IPsec library uses VAES only with AVX-512,** in Debian's version 1.3. We had missed that on the Zen 5: a Zen 3 got its narrow code. libgcrypt's AES-OCB uses VAES with AVX2, and needs no carry-less products.
It replaces both the IPsec library and OpenSSL's GCM, and a test compares its bytes with OpenSSL's OCB.

| GB/s on one busy core of an Ice Lake, encrypting / decrypting | in cache, stretches of 32 KiB | cold, 32 KiB | cold, 4 KiB |
|---|---|---|---|
| GCM, held to AVX2 | 3.4 / 3.3 | 3.0 / 2.9 | 2.6 / 2.7 |
| GCM with AVX-512 | 9.1 / 9.3 | 6.1 / 6.4 | 4.6 / 5.3 |
| **OCB** | 8.8 / 9.3 | 4.8 / 5.8 | 3.7 / 4.7 |
| OCB in steps of 2 KiB, fetching 4 KiB ahead | 6.5 / 6.1 | 5.0 / 5.1 | 4.3 / 3.4 |

`openssl speed` gave 4.4 for OCB and 2.9 for GCM. Code like the last row's was removed by "Stop fetching ahead within the cipher, which gained nothing".

The receiver now also reads into a buffer in cache, and decrypts from there into the pieces. In a lattice that took the kernel's share of receiving from 0.40 CPU s a GB to 0.33, and moved some of that into the cipher.

A short `lattice-06` on 8 members with `--tcp-only`, which sends 8.1 GB, ran beside the old program held to AVX2, twice. The cipher took 6.8 and 6.9 CPU s before, and 4.0 and 3.9 now.
The computing and link threads took 38.9 and 40.3, and now 35.0 and 36.7. **With AVX-512 nothing is gained:** the cipher and receiving together took 14.6 s before and 14.3 now, on another lattice. No Zen was measured for this change alone.

The price is that OCB, though standard (RFC 7253), is not among NIST's approved modes. [What is left](what-a-byte-still-costs.md) is mostly cold memory.

## Handshakes

We had not suspected these. A checkpoint takes a member to dozens of holders, libcurl keeps only six connections, and each large upload has a new one. On `strip --small` with 48 nodes,
OpenSSL took 17 CPU s, of which the checkpoints' bytes explain about 3.

| a new connection and one request, both ends, three runs of 500 | CPU ms |
|---|---|
| as it was (under `perf`) | 3.6, 4.6, 4.3 |
| a pre-shared key alone (under `perf`) | 3.7, 3.4, 3.4 |
| offering only the key exchanges that nodes accept | 2.2, 2.5, 2.2 |
| **both** | 1.4, 1.5, 1.3 |

- This machine's OpenSSL is set to prefer P-384. So each client made such a key, was asked for another kind, and began again. A stock Debian gains nothing from that change.
- The pre-shared key spares the certificate, which OpenSSL 3.0 is slow to parse, and three operations on signatures. It is bound to the server's address, as the certificate is.

What is left is mostly the context that libcurl builds for each connection. A client of our own on one shared context would remove that, and could keep far more connections.

## What `--tcp-only` imitates

It encrypts, uses TLS between nodes, leaves reading to the links' thread, and makes a new connection for each large upload, all as between hosts.
**It does not pace.** We tried that. A receiver without a core acknowledges late, which looks like a queue, so windows shrank to 57 kB. That is less than one packet of loopback, so each then waited
for a delayed acknowledgement, and the cores idled for 12% of `strip --small`, against 2%. A real network with packets that large could show the same. It has not been tried.
