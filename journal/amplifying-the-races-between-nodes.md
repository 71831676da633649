# Races in the tests on real databases are found by slowing the nodes down

## Problem

A full run had about 1.3 chance failures in 2,000 rigs, and each was a different test. Ten cores run about 20 rigs a minute,
so plain repetition would meet one of them in an hour. A race needs a window of a few milliseconds, and a sleep makes that window hundreds of times wider at no cost in CPU.

## The amplifiers

They were patches in a scratch checkout, and are not in the product. All ran with `TIDEMARK_TEST_OVERBOOK` between 1.5 and 3, and with `Eventually` polling every 2 ms.

| Amplifier | Where | Found |
|---|---|---|
| The leader sleeps up to 300 ms after each edit outside a switch, and up to 200 ms before one in three | `Records.apply` | The record that named the wrong side |
| A worker takes up half of the new states up to 400 ms late | `worker.obey` | The abort's own drop |
| A gateway takes up each route 400 to 900 ms late | `gateway.follow` | Two wrong tests |
| A chore's pause is cut by a random factor, or to an eighth on average | `loop.run` | Nothing |
| A chore acts on a situation that is up to 300 ms old | `loop.round` | Nothing |
| A barrier follows two in three of a test's statements, and comes before its commands | The rig | Nothing |
| One batch in four is applied up to 250 ms late | `replay` | Nothing |
| A test sleeps up to 1.5 s around its commands (60 rigs only) | The rig | Nothing |

Several ran at once, so the last column is read from each failure's logs.

## What failed

1069 rigs ran, and 6 failed.

| Kind | Count | Case | Change |
|---|---|---|---|
| Product: two edits where one is needed | 1 | A record that was put back took a later migration's deposit, which is from before its cutover, and only then the fences. In between, the status and the route named the closed side. This is the one that CI met | `Warden.Regain` reads the fence first, and one event carries both |
| Product: a node that has yet to hear | 1 | A worker's watch saw an abort drop the copy, and reported a foreign write. The next `start` listed it among the kept rows | The record takes no truncation once the migration is over |
| Test: the gateway has yet to hear | 2 | One waited for an answer that the target's fence gives, and then expected one that needs the gateway's new view. The walkthrough asked for the route straight after `cutover` | Each waits for the gateway |
| Starved by the overbooking | 1 | A rollback's freeze took 2.2 s at a load of 230. Each shard spins on a core while a build is held | The rig asks for those cores |
| The amplifiers, as far as we can tell | 1 | A write straight after two `ALTER`s outlasted the gateway's hold of 4 s, with late edits, late routes and a load of 200 | The test asks again, but only after a hold that has run out. With routes 5 s late it failed before, and now passes |

## Wrong guesses

- We expected most races between a test and the leader's periodic looks. Those amplifiers found none: the tests already wait through `Barrier`. All three late hearers are outside what it covers, or came where no test calls it.
- Reading the new tests found none of the first four.
- We thought of having `Barrier` wait for the gateways. Neither of the two tests calls it at that point, so it was not built.

## What this does not show

Most tests ran once. Nothing here delayed the databases' own steps, such as an election or a router's cache.

Killing a run leaves its nodes behind, since they detach. End the holders of its `node.pid` files first.
