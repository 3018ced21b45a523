# One run and a certificate for deep circuits

The theorem is in [docs/proof-for-circuits.md](../../docs/proof-for-circuits.md).
