// Package spanning runs transactions that span the document store's shards.
// One of a transaction's shards is its decider. There are two ways to commit.
//
// # Two rounds
//
//  1. Each other shard, a holder, runs its part and logs the effects as an intent, which locks the keys.
//  2. The decider runs its part as an ordinary write. That entry is the commit.
//  3. The caller has its answer. The holders are told, and store the effects.
//
// The decider's keys are never locked, so a hot key's shard should decide.
//
// # One round
//
//  1. Every shard is a holder, the decider too, and each intent names them all.
//  2. Once all have logged theirs, the caller has its answer, and they are told.
//
// Two such transactions on the same keys can each get half of them, so a Sequencer
// runs them, one group after another.
//
// Either way every key is locked or written when the last of the shards logs its
// part, so transactions are strictly serializable in that order. A transaction's stamp is the
// highest of those commands', and goes with every word that it has committed.
//
// # Failures
//
// A coordinator stores nothing, and may die at any step. Whoever has waited too long then
// calls Chase, which demands the decision. A shard that has no part of the transaction aborts it
// for good. A decider that has an intent is told to commit if all the others have theirs too.
//
// A coordinator that has not heard from every shard cannot simply abort a transaction of one round,
// since a chase may have found it whole. It has the decider abort, and the first to reach that wins.
package spanning
