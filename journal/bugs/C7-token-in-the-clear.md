# C7. The Python client sent its token to other hosts in the clear

Found by the review of `6b9627d`, independently of the code.

## How it showed

With a `ca_file`, an address that began with `http://` was used as it was. Without one, a client that had come through a tunnel on loopback
learnt every node's address, and spoke plain HTTP to those.

## Cause

Only the given addresses were checked, and only if there was no `ca_file`. Reading showed the second fault in the `harrow` command too.

## Fix

Both clients check each plain connection before they send on it: its other end must be on loopback. They also refuse such an address when it is given, and leave it out when they learn of it.

## Test

The last two tests of `tests/test_impostors.py`.

## Cost

A client without `ca.pem` that comes through a tunnel keeps to that tunnel.
