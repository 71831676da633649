# A sweep that moves hashes

## Problem

On 100 machines the sweep took 96 s of a 228 s migration, and 31 s of 82 with wide rows. The target already sent digests, but every source row still crossed the network to a worker,
where the tunnel took two thirds of the core.

## Options

| Option | Why, or why not |
|---|---|
| The storage node sends one digest a row | It would have to know the mapping, and the engines are generic. A mapping that loses something would not show either |
| Compare the checksums that both engines keep | They are of different bytes, and are what the writer believes |
| **Hash only the values that go into a document byte for byte** | Both engines can do that knowing only a list of columns or fields. The worker still maps the rest there and back |

A value of 32 bytes or more in a plain `text` or `bytes` column is replaced by its 128-bit xxh3. Both sides still read every stored byte, and a key in doubt is read again whole.

## Numbers

One run each, on 100 machines.

| Sweep, s | Before | After |
|---|---|---|
| 310 M narrow rows | 96 | 48 |
| 45 GB of wide rows | 31 | 5 |

The narrow runs also differ in the storage nodes' cache, which went from 512 to 128 MiB, so not all of that gain is the sweep's.
A chunk of wide rows became so small that its calls to every shard were most of the cost. A chunk now gathers up to four times as many scans, by how much was hashed away.
