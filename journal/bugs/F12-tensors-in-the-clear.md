# F12: tensors crossed the network in the clear

Inputs, checkpoints and results went inside TLS, but a gang's messages had only a GMAC. They are now encrypted with AES-128-GCM, wherever nodes use TLS.

The receiver decrypts in place. The sender cannot, since a block may go to several peers, or be saved meanwhile. And a socket may take only part of what it is offered.

| where the ciphertext waits | |
|---|---|
| A buffer for each stream | 511 links of even 32 KiB would take a quarter of a 64 MiB node. Not built. |
| In place, and decrypted again afterwards | A third pass of the cipher, and unsafe for shared blocks. Not built. |
| The kernel's TLS | It is a module that many hosts lack, as ours does. |
| **On the thread's stack, and made again if the socket did not take it** | Chosen. A message is cut into records of up to 160 KiB, each with its own nonce and tag. Each byte of the key stream still reaches the wire only once. |

The tag has grown from 8 bytes to GCM's whole 16, and keys are replaced every 2^20 records. The cipher's context belongs to the thread and not to the link, which saves memory.

## What it costs

All-to-all between 8 processes, with messages of 128 KiB, three alternating runs on four cores of a crowded Zen 5:

| | CPU s/GB |
|---|---|
| XXH3, as on loopback | 0.47, 0.43, 0.47 |
| AES-GCM from OpenSSL 3.0 | 0.83, 1.13, 0.98 |

GMAC had added [a sixth](../decisions/security.md). OpenSSL 3.0 uses none of the wide AES instructions.

`Gang.WithTlsNothingOfAMessageShowsOnTheWire` sends a constant message and finds no word twice on the wire.
