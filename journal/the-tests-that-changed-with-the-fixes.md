# The tests that changed with the fixes

**Found by** a review (a model) of all 123 existing files of tests and rigs that the fixes after v0.4.0 changed. It wrote none of them.

**What held.** Most changes turn an expected failure into an assertion, or add a `dismiss` or an acceptance that the product now asks for. The barrier covers the same looks as the sleeps that it replaced.
The simulation's operator dismisses early, and still fails on a foreign write that is missed or made up.

**What was weaker.** The usual cause was that a test moved to the new mechanism, while the old one stayed in the product.

| Lost | Now |
|---|---|
| The short drill struck the config primary only after a switch's change of roles. That is a change of timing, and [had been undone once before](the-drill-passed-over-known-misses.md) | `TestShortRunThatLosesTheConfigPrimaryAtAnyMoment` has the old arguments, and of the old three excuses only the wait that a router was seen to have |
| No drill met the default fence, since the twin keeps the write block off | The drill's `-sole` leaves the twin out of MongoDB |
| Nothing checked that a write which the shutters let through goes on record | `TestNoWriteOfAUserMadeDuringALaterWavesSwitchGoesUnnoticed` |
| Four ways past the shutters and three of their stalls were no longer expected to fail, although each is still a bug | Each is an expected failure again, with its row in the known issues |
| A chunk's move while the shutters are ajar, and a cutover with no shutter to open | Both are asserted again |
| Two tests of an aborted target took any error for a refusal, and tried no write | They want the roles' or the view's refusal of a read and a write |

**What a run found.** On two crowded cores `TestNoWriteOfAUserMadeDuringASwitchIsLost` lost seven inserts, in a first wave with the cluster to itself. A sharded cutover lifts the block at its seal.
The proof saw the new users' writes and gave the cutover up, so they stayed behind, on record. The gap was known, but was thought to need another cause of giving up. That test is right to fail there, and does so by chance. `TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp` forces it.

**Left as it is.**

- The drill's program counts an application's prepared transaction for as long as it was seen, and no longer for at most 20 s. The tests already allowed any length, and a plain driver alone waits 59 s. So only a run by hand is easier.
- Under `-sole` nothing measures MongoDB's own failover, so the waits cannot be judged when one of its servers is lost.
- `clitest.Must` accepts every takeover and a shared cluster, so most tests would not notice a needless refusal. Only the walk-through and the tests that start from `init` would.
- A cursor on an asynchronous standby that Tidemark cannot reach is now a limit, with no test.

**Duplicates.** A search for six shared lines gave 63 pairs. They are imports, the frozen fixture of format 4, and a few lines of opening or error handling. None was worth merging.
