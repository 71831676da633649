# Which store a mark belongs to

## Problem

[Marks](a-shard-that-goes-back-in-time.md) were kept by the store's URL. A restore often lands on new machines, and a new URL had no marks.
`TestOldDisksUnderOtherNamesAreNotServed` showed it on real processes: with the row store put back to a backup and renamed from `127.0.0.1` to `localhost`,
all 32 accounts were served with an old balance. Sorting the URL's addresses (`4223d02`) had covered one spelling of many.

## Options

Only the last was built. The others fell to reasoning.

| Option | Why not |
|---|---|
| Resolve names, and compare addresses | New machines have new addresses. |
| Keep marks by role alone: source, target | The gateways' source and a migration's are usually one store, but need not be. One gateway with a wrong URL would also mark the healthy store as lost, for all. |
| An identity alone | Empty disks have a new identity, and so no marks. |
| Send the identity with each call | The mark's epoch already tells two logs apart. |
| One identity for all shards of a document store | They share no log, so one shard would have to hand it out, and a gateway could not start while that one was down. |
| **Marks by identity, and a seat that admits one identity** | Chosen. |

## The rule

The row store's first leader draws an identity. Each epoch's entry repeats it, and the state file keeps it. A store that was born without one is named by its earliest epoch,
which its older backups have too. A name drawn at the upgrade would have made each of those backups another store.

A document store is served only through a migration's plan, whose URL never changes, and its marks are dropped whenever it is copied. So it cannot be renamed past its marks, and stores nothing new.
Its identity is the migration's and its number of shards. The number matters: a store that came back empty with a third shard answered that this shard's keys did not exist.

A *seat* is the gateways' `--source`, or one side of one migration. The first store found there holds it, and the control plane decides a tie. Any other is a *stranger*, and is refused.
Nothing tells empty disks under a new name from a new store, so both wait for `accept-loss`. A stranger is not saved. Gateways report it with each trade, and the report lapses after 2 s,
so a mistyped URL leaves nothing that a later `accept-loss` could take for the new source.

Seats are entries of the same record as the marks, with the same eras. Marks that were saved by URL pass to the store that answers there. If the first row store to answer
has a URL with none, it gets the latest of any row store, so a restore, a move and the upgrade may all happen at once.

## Cost

No call carries anything more. A gateway asks a row store who it is once for each time that it opens it, and again when an era or a seat changes. It does not ask a document store.
`TestGatewaysThatStartAskOneQuestionEach` counts the questions for 60 gateways and 400 shards.

## What else it showed

- **A longer log hid a loss.** A gateway that was cut off could take a restored log past every mark, and its higher index then won. Now a mark that loses to one of another epoch is kept as a *rival*,
  and the shard is asked for it before the next call. That is one read for a shard after a change of leader, by the gateways that did not see the change themselves.
  The control node answers a trade with what it knew before it, so that the gateway that was cut off hears of the mark that it outranked.
- **A shard that nobody calls had no mark** after an upgrade from 0.1.0. Outside a migration, a gateway now asks each shard that has none, one at a time.
- **A new shard did not know its place until its first flush.** The test expected a node with its `--shard` flags swapped to refuse. It started, and took its log for the other shard's. The place is now flushed when the folder is made.
- **A source that moved after `abort` could not be reached,** since the plan's tables were served from the plan's URL. A gateway now uses its own URL if both seats have one holder.

## What stays open

A write of the last second can be lost in silence if its gateway dies too, and a gateway that is cut off can serve a restored shard. Closing the first puts etcd in the path of every write.
Closing the second stops every gateway whenever the control nodes are down. [The guarantees](../internal/core/witness/doc.go) list both.
