// Package gateway serves the application's transactions from whichever side is
// live, over HTTP/JSON and over package wire's binary form.
//
// Safety never rests on what a gateway knows. It sends each transaction to the
// side that it takes to be live, and that side's fence decides. A transaction
// that a fence refuses is held while one probe at a time looks for a side that
// serves, so a switch ends for the application as soon as the new side opens,
// with or without word from the control plane. A write is sent again only after
// a refusal that proves that nothing was applied.
//
// A transaction belongs to one place at a time, and so needs no lock:
//
//	submit ─► dispatch ─► a backend's batcher ─► settle ─► finish
//	            ▲  └─► a question's batcher ──┐     │
//	            ├─────────────────────────────┘     │
//	            └────────────── hold ◄──────────────┘
//
// # Queues
//
// Transactions are batched, and each shard or storage group has queues of its own, so that one which stalls delays no
// other. Keys that are hot or were lately locked, and PostgreSQL's tables that have just waited for a lock, get further
// queues. A queue refuses a transaction as overloaded once it holds 1.5 s of work at the speed that it has measured.
// MongoDB aborts a transaction that meets another's key. So there the writes of all hot keys share one call at a time,
// which takes turns with those of the other gateways and holds up no other key.
// With many shards, reads wait a little to share calls.
//
// # Memory
//
// Requests are counted before they are read, and refused when their room is full. Room for the rows that come back is
// reserved before a side is called, by the size of the queue's recent rows. If the rows are larger, the side refuses
// before anything commits, and the call is sent again with more room. Together that keeps a gateway under 1.5 GiB.
//
// # Values
//
// A value gets the same answer whichever side is live. The gateway itself pads, rounds and checks the types that it
// knows. While the target is live it puts any other question to the PostgreSQL that stands by: a composite or an
// extension's type, a character in another encoding, the size of an index entry, or a generated column. A question
// stores nothing. Without an answer, only the transactions that need one are unavailable. After finish it computes the
// simple generated columns itself.
//
// Before it refuses a value, it looks whether the source's table has just changed so as to take it.
package gateway
