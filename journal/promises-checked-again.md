# The promises, checked again

While the bugs of [the index](README.md#bugs) were being fixed, the promises were checked again, independently of the code. Every run is here, the failed ones too.

## The independent check

It records what clients send and get back while nodes fail, and judges that record. It shares only the starting of nodes and some faults with `tests/faults`, and is not kept in this repository.
Each cluster had nine nodes of 64 MiB, each its own process, with TLS, on three or four cores of a host whose load was 150 to 450. At `6b9627d` it had reported 36 violations in 1,320 faults.

| commit | seed | faults | jobs | violations |
|---|---|---|---|---|
| 974df17 | 101 | 79 | 209 | None. |
| 974df17 | 102 | 98 | 178 | Two jobs stood still, for 73 and 77 s. |
