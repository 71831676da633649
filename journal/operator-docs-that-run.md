# Docs that the tests run

## Problem

A runbook that is wrong is found out at the worst time. Copies of its commands in a test drift apart from the page.

## Decision

`test/docs` takes the commands from the pages themselves.

| Page | Test |
|---|---|
| Walk-through | Its blocks run as one script on real servers, and its sample output must appear, in order |
| Deployment, runbook | Three control nodes start from the recipe, with embedded etcd and with a real external one over TLS. One is killed, and the runbook's cutover and rollback run |
| Runbook | Every blocker and halt in the leader's source must have a row |
| Security | Chromium gets its certificate by the page's commands |
| Monitoring | Prometheus runs the page's file and the example rules, until the alert on drift fires |
| Commands | Generated from the real help |

The tests put the recipe's machines on loopback ports. It was also run once as written, with its host names, in four network
namespaces, as far as `status`, `/readyz` and `/v1/route`.

## What a first `check` found

A test makes a user with no rights and five tables, runs `check` once, executes every fix as printed, and checks again.

- Two fixes were not statements: one had a placeholder for the user, and one said "its owner".
- The fix for a table with no key added a column `id`, also where one existed.
- A refused table skipped the check of its owner, so that problem came only in a second pass.

## Planning needs no cluster

`init`, `sample` and `check` connect from the command itself. Starting nodes is too much to ask before the first answer,
and a sample row must not pass through the control plane. With `--control`, the cluster makes the check, since it is the
cluster that has to reach the databases.

The first starter file listed the tables that could be described. That left out, in silence, exactly those with a problem.
The list is now a comment, so every table is in until someone decides otherwise.
