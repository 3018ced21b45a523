# The status page

The page must show 1,000 nodes and 1,000 jobs, be left open all night, and cost the night nothing.
All figures are from a busy machine of 32 cores.

## Memory in use

The ledger knows each node's cap, but not what it uses. Only the last of these was built:

| option | why not |
|---|---|
| Each node writes its memory to the ledger | 1,000 idle nodes would write for ever, with no page open. |
| The page's node asks every node | 1,000 connections for each refresh, each with a TLS handshake. |
| The browser asks every node | The policy would have to allow other origins, and a tunnel to one node would not do. |
| **The page's node asks at most 16** | |

So a cluster of up to 64 is covered in four refreshes. In a larger one, a busy node shows its job's
peak, which members already report, and only what the user clicks is asked.

## Reading jobs

Jobs are kept until they are deleted, and each costs six keys to read. A list of 1,000, with 691 of them
waiting and the ledger busy, was 1.07 MB and took 2.7 s. So `?since=` was added: after the first
list, a refresh reads unfinished and new jobs only. It still scans one small record for each old job.
A watch, pushed to the browser, was only reasoned about: the node would hold state for each page,
and would be sent every commit of progress, not one reading in several seconds.

The pause after a refresh is nine times what the refresh took. Nineteen was tried first. It gave that
page a pause of nearly a minute, though most of the 2.7 s was waiting, not work.

## What an open page costs

| cluster | | its node's CPU | its node's peak memory | all etcd's CPU |
|---|---|---|---|---|
| 10 nodes, 1,000 jobs, pause of 19 times | closed, 15 s | 0.7% | 4.9 MiB | 126% |
| | open, 30 s (one refresh) | 1.7% | 5.2 MiB | 108% |

The page's part of etcd's work is lost in the noise. The night's duration was not timed with and
without a page.

## With 1,000 nodes

The page has not been seen on a real cluster of 1,000. In the one attempt, on an overloaded machine,
submissions hung before the page was opened. The drawing alone was looked at, by giving the browser a
made-up list of 1,000 nodes on 1, 32 and 1,000 hosts. The first and last fit a screen; 32 hosts need scrolling.
It was later [drawn from a real cluster's replies](ledger-under-load.md#the-status-page).

## Drawing

Plain elements, patched in place, so that focus and selected text survive a refresh. With 1,000 jobs a
redraw took 0.3 s, and 0.6 s with all 691 waiting rows open, so a canvas was not tried. The first
timeline drew waiting as thick as running, and a night of 40 jobs was a grey block; waiting is now a
thin line.

## What keeps it safe

The files need no token and hold no data. The token is sent only in a header. The content security policy allows nothing inline,
nothing from another origin, and no string to be parsed as HTML. `cluster.js` reads, `main.js` handles clicks, and the other scripts only draw.
