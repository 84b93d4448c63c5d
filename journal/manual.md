# Running the manual

**Decision:** a page is a session. Its fenced blocks run in order, as written, and only what this machine lacks is swapped for a stand-in.

## The problem

The docs had grown to 24 pages and 32,000 words, with two tables of exit codes, settings in four places and figures in a dozen. Tests ran
the README's example and the clients' recipes, and nothing else.

## Options

These were argued, not built.

| Option | For | Against |
| --- | --- | --- |
| Sybil, or another doctest collector | A library finds the blocks | Finding them is the small part, and markdown-it does it. Servers that keep running, shell state and ports remain ours |
| Examples in files, copied into the pages | They are ordinary programs | A build step, and fragments read worse |
| A network namespace for each page | Port 8400 and the other machines' names could stay as written | It needs user namespaces, which containers and some distributions forbid |
| Replacing ports and names in the text (chosen) | Runs anywhere, beside other tests | The test must know each placeholder, so it refuses a URL that it did not replace |
