# A document that vanished from every replica read as absent

**Problem.** A changed document fails its checksum, but a removed one left nothing under its key. With one replica, or the same loss on three, a get said "absent" and an insert took the key.
An acknowledged delete found nothing, logged nothing, and so left the row on the source. `TestDamageThatNoPeerContradictsIsNotServed` showed the get.
The row store never had this fault, since each row's sum lies under a second key. Its test now has the insert and the update too.

**A second form, found while reading.** A copied document lies in a page, and a later write hides it. If that write vanished, the *old* document was served, or a deleted one came back. That is a hit, so no check of misses can see it.

## Options

| Design | A miss costs | It refuses | Verdict |
|---|---|---|---|
| A sum of the keys of each small range, which a miss checks | A walk of the range: 20 to 26 µs more at 32 keys, on a miss of 5 to 10. Every insert is a miss | Every absent key of the range, since a sum names no key. A put cannot heal it | Only the walk was built, to time it. It also misses the old document that shows through, and ranges need splitting |
| A second key for each written document | One lookup | That key | [Tried before](a-read-served-a-damaged-row.md), and dropped because it missed copied documents |
| A second key for each key in Pebble (*the roll*), hiding ones too, and the index of pages stored twice | One lookup and one seek | That key | Chosen |

A page has its own checksum, so a copied document can vanish in only two ways. Its page's entry goes, and then the other copy serves the page. Or a key hides it that should not, and the roll lacks that key.
So a load writes one more key for each page, and none for each row.

The roll is each replica's own, as pages are. Snapshots and mends keep their format: they carry a vanished key as a value of eight bytes, which an earlier release takes for a damaged document.
From there a vanished key goes the way of a damaged one. The leader names it in the command, the scrub brands it, and a put or `repair --accept-damage` ends the refusal.
A copy's scan and a lookup name it, as the row store's do.

## Cost

`go test ./internal/engine/docstore/shard -run '^$' -bench Key -benchtime 500x`, alternately on a 32-core AMD EPYC that other tenants shared. Each cell has three runs, in µs a key, with no network.

| | Before | After | Medians |
|---|---|---|---|
| Hit in a page | 11.4, 11.4, 10.6 | 11.3, 11.4, 11.0 | -1% |
| Hit in Pebble | 11.9, 11.9, 13.1 | 13.4, 12.3, 14.0 | +12%, though it reads nothing more |
| Miss within a page | 8.8, 9.9, 9.9 | 10.2, 9.4, 11.0 | +3% |
| Miss outside the pages | 5.1, 6.3, 6.2 | 6.3, 7.5, 7.4 | +21% |
| Update | 19.2, 26.3, 29.2 | 23.3, 26.5, 34.0 | +1% |
| Insert | 11.6, 16.5, 22.6 | 16.6, 17.8, 25.8 | +8% |
| Load | 2.5, 3.1, 3.3 | 3.4, 3.9, 4.7 | +26% |
| Load again, with the log in memory, on a busy machine | 1.7, 1.9, 1.8 | 1.9, 1.6, 2.1 | +7% |

The runs after the change waited twice as long for their cores, so differences of a tenth are within the noise. The load's cost is not settled by these runs, and a whole copy was not timed.

## What went wrong

- The first salvage made the roll anew from what it had copied, which made a wrongly hidden document a deleted one. It now copies the roll, and completes only one that it could not read.
- Reporting the key beside its collection had a mend run twice. The scrub reports the collection alone, as before.
- Two tests of a leader that goes on from a lost document stopped meeting their fault, since the leader now sees the loss and gives way. Their drill now removes the entry in the roll too.

## A loss that the roll cannot name

A key can vanish with its twin, or may have vanished before there was a roll. Then only the collection's tally shows the loss, and the document went on reading as absent even after the scrub's report.

| Design | It refuses | Verdict |
|---|---|---|
| Brand the keys that the comparison with the other side names | Only those keys | Not built. It misses a document that was lost before its copy, and there is no other side after `finish` |
| Refuse the collection's absent keys on that shard (*a gap*) | Every insert there too, until `repair --accept-damage`. Puts and stored documents are served | Chosen, since it needs no second copy |
| Refuse every key of the collection on that shard | All reads, though nearly every document is sound | Not built |

A gap stops inserts, so it opens only where nothing narrower covers the loss. It stays shut if a peer is sound, if the roll or a damaged file's ranges account for the count, and on a standby.
The scrub then reports the refusal as it does a damaged file's, so `status` shows it and no switch commits. A miss pays nothing, since the gaps are in memory.

**The upgrade** counts each collection, and checks its sum only if the count is short. So a loss from before it is refused from the first start. The count reads the pages, which the upgrade did not do before.
It took 258, 179 and 188 ns a document on a busy machine with the files in the cache (`-bench Key/count`). A cold disk was not timed. A leader with such a gap gives way to a peer that has none.

Two mistakes were made on the way. A lone replica first applied the gap to every command, which would have refused an insert that the earlier release had acknowledged just before a crash. A command now meets a gap only as its leader names it.
And a mend's copy of a gap was lost from memory, because the command around the mend stored its older state afterwards.

**What is left.** A key that vanishes with its twin leaves nothing that one lookup could see. Only a walk finds the loss, and every insert is a miss, so it reads as absent until the scrub has been there.
And where the lost key hid an older version, that version is served under a good checksum, also after the scrub's report. The sum names no key, so only the third design would refuse it.
The upgrade does not see that loss either, since the count is right. Both are known issues.
