# The rollback's flags, tried under faults: no lost write, and one command that gave up

**Tried by** a tester (a model) who wrote none of the code.

## Question

The rollback's flags, the staged grants, the warden, the idle logs and a new copy and sweep came in one day. Does any of them lose a write or give a wrong answer when a node fails at the worst moment?

## Method

Scripts that are not in the repository drove the real program against PostgreSQL 18 and MongoDB 8.3, as a replica set and as two shards, with one member each.
Clients made payments through the gateway and plain drivers, and a checker compared their 15,255 recorded requests with both databases. Four cores served all of it, on a machine with a load average of 70 to 170.

## Results

| Tried | Build | Outcome |
|---|---|---|
| A refused row or an orphan reaches PostgreSQL only within a `--max-pause`, under flags that do not accept it | 68eee7db | The rollback is given up, by key |
| The leader is killed in a long pause, and under `--slow-writes` | 68eee7db | Writes resume on the target. **The command gave up**: see below |
| The leader is killed in or just after `--accept-loss`, four times | 68eee7db | `stranded` lists all eight rows once, also after `finish`, and none after an attempt that was given up |
| The leader is killed or frozen while grants are staged, in both directions; a switch is given up; `GRANT` and `REVOKE` run beside a stage | 68eee7db | The access lists end exactly right. A lost leader's transaction is gone within 3 s |
| Each side is restored while it stands by | 68eee7db | PostgreSQL is closed again in 0.9 s, and no flag passes the halt. MongoDB is copied again |
| The first write after 8 s of quiet, twice each way | 68eee7db | It takes 8 and 21 ms to MongoDB, and 51 and 858 ms back. A switch just after one carries it |
| A shard is frozen, and the other killed, for 18 s each, while unique values are swapped 2,369 times | ee1e61da | The sides end equal, and `status` names the shard |
| `--without-router` past a frozen router | ee1e61da | Writes pause for 0.6 s |
| A copy of 408,000 rows with a late shard index, while a shard and a worker are frozen and killed, and the leader killed | 1301aaf1 | Every value is equal. Five bytes that were then changed in PostgreSQL's files, inside long values, are reported by key |

The late shard index needs millions of rows, so that table's statistics were made to say that it had them.

## A long command did not outlive its leader

A command looks for the leader for 5 s. That time began when a follower first named the leader, and ran on while the leader worked.
So a rollback that lost its leader after 5 s said that no control node answered, although two did. Few commands took so long before these flags.

Now a node that holds a call is charged at most the 1.5 s in which a frozen one is noticed. Starting the 5 s again after each long call would have been simpler, but a search among slow nodes would then never end. Each case has a test.

## What is left

- **On a starved MongoDB, loads and replay abort each other.** One unsharded table of 300,000 rows took some hundreds of scattered updates a second, while a find by key took over 100 ms.
  Its copy recorded nothing for 158 s, and the lag reached 86 s. The first guess was the day's larger chunks, but 37a22117 recorded nothing there either, in the 75 s that it was watched, with a lag of up to 16 s.
  With under a tenth of those updates, 1301aaf1 was ready 26 s after the last fault. The stall has no test and no fix.
- A leader that is elected while a router is frozen does not know that router's own name. It refuses `--without-router` with the URL's name, and asks for the other too. Since mended: the opening stores each router's name.
- With a shard that is known to be silent, `--slow-writes` still tries for 15 s before it refuses. Since mended: it refuses after 1 s if replay has also stood still, as a merely slow shard can miss a ping.
- **A drill with `-sole` failed on 68eee7db** (seed 8101, 30,441 calls, 17 faults, 4 switches of 10). No answer was wrong, but a payment waited 6 s in a rollback during a chunk's move,
  and the lag then stayed over 1 s, so the run ended before its last comparison. It shared the four cores with up to two other clusters, so it does not tell the product's faults from the machine's.
  The same drill and seed, alone on eight cores, passed every check on 1301aaf1 (5,763 calls, 19 faults, 8 switches of 9, longest pause 2.6 s).

## The last drills

These ran beside the whole test suite. The two commits have the same code.

| Drill | Commit | Calls | Faults | Result |
|---|---|---|---|---|
| Built-in | b0e9fe50 | 130,308 | 111 | Passed, with a longest pause of 2.2 s |
| Sharded, `-sole`, 150,000 keys | 0cf42dcc | 8,847 | 14 | Passed, with 3.1 s |
| Sharded, `-sole`, two migrations | b0e9fe50 | 35,924 | 13 | **Failed.** The checker reads an aborted copy by the name that `abort` has closed, so it made no last comparison |
| The same seed, 8104, with one migration | b0e9fe50 | 12,482 | 2 | **Failed.** The drill's move of a chunk of Tidemark's own collection, begun during the copy, got `LockTimeout` for 120 s |

Neither failure showed a lost write or a wrong answer. The checker now follows an aborted copy to its new name, and drops only a read that the rename overtook.

The second was not 120 s of `LockTimeout`, which was only the last error that the drill had seen. The servers' logs show three in 12 s: a move waits 0.5 s for a lock, which any open load holds.
The fourth move, of an application's chunk, took 20 s to clone and was then called off by the copy's index build. Its abort had not ended 80 s later, for a reason that the logs do not give.
`TestChunkMovesDuringASlowCopy` forces both failures, but not that wait.
