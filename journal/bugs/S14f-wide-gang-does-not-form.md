# S14f. A wide gang could fail to form on sound machines

Found by the review of `6b9627d`, independently of the code.

## How it showed

[Once](../decisions/bulk-and-control.md), a gang of 147 on busy machines did not form in time. That run could not be repeated, so this is a cause that fits it, and not one that was shown there.

## Cause

Each member had one fixed time for all its links, counted from its own start. On busy hosts members start seconds apart, and the first gave up while links were still being made.

## Fix

The time now runs from the last link that was made.

## Test

`Gang.AGangThatKeepsGainingLinksIsGivenTheTimeToForm`.

## Cost

A cut link is named that much later as the other links took to make.
