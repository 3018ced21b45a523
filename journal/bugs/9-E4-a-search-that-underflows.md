# E4. A search whose products underflowed failed an internal check

**Fixed.** An independent test of sweeps found it in format 9.

Of 2,000 rows of seven diagonal matrices, with entries that span 300 decades, 21 ended with "internal check `std::isfinite(whole)` failed".

## Cause

A search takes its unit from its first product. Where intermediate tensors underflow, and a check adds noise for that, the product is no longer linear in the vector. A later one was so much larger than the first that its norm overflowed.

## Fix

A product beyond 2^200 units ends the search with nothing settled, and with an error that no `atol` covers. The job raises `Inexact`.

Taking a new unit was the other option. It needs one more reduction across the gang for each product, which members of format 9 would not make, and such products have no right digit anyway.

Test: `test_a_search_whose_products_underflow_is_right_or_raises`. It costs nothing.
