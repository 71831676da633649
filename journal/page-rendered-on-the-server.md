# The page is rendered on the server

## Problem

An operator needs plots, and a view of 900 tables and 1,000 nodes, from whichever control node is up. The status has no
past, and only the leader has the status.

## Who keeps the past

| Option | Why not, or why |
|---|---|
| The browser | Someone who opens the page after an alert sees empty plots |
| The leader | The plots are lost at a change of leader, the moment that one most wants to see |
| etcd | A write a second on the store that decides switches, for decoration |
| **Every control node** | Chosen. Each asks the leader once a second and keeps 600 samples |

These were weighed, and only the last was built. It also means that no page load or scrape reaches the leader, and that a
node with no leader can still show what it last knew. It then greys the page, fails `/readyz` and drops the migration's
metrics: a frozen "ready, lag 0" is worse than nothing.

## No script

`html/template` and inline SVG, with a reload every 2 s. Escaping is the library's job, the policy is `default-src 'none'`,
and the build needs only Go. Bars are `<progress>`, since a width would need inline styles. The cost is no tooltips on the
plots and no filter box. The full lists are separate pages that do not reload, so the browser's search is the filter.

## What looking at it found

- Messages quote commands in backticks, which the page sets as code. A table named with backticks could pass any text off
  as a command. Now only plain words after `tidemark` are set so.
- The page showed the target as scrubbed "every 11 ms": the period after one pass, of empty tables, was that pass's length.
- `status` printed the three oldest of the last 20 events as the latest.

## A credential that only looks

Browsers and Prometheus would have needed the operator's key, which can cut over. The role `monitor` is signed by the
applications' authority, so the engines and etcd refuse it at the handshake, and every HTTP server refuses it under `/v1/`.
