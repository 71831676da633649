# A claim beside a generated column never committed

**Found by** the tester of the core (a model).

**How it showed.** A table had `claims` and a column that only PostgreSQL computes. After the cutover each insert through the gateway waited 4 s and got `another transaction holds one of its keys`, with no other traffic.

**Cause.** A group was rehearsed three times in a fixed order: for parents, for claims, and for the source's answers. Each stopped at the first op that needed what a later one fetches. So the claim was never looked up, and the real run took that for a conflict.

**Fix.** One loop reads the parents and the claims until a rehearsal misses none. It runs in each round of questions to the source, and once more with the last answers.

**Test.** `TestGatewayFindsEveryAnswerThatATransactionNeeds`, which also mixes in rows that move to a computed parent.

**Cost.** A group with both claims and generated columns runs once more in memory.
