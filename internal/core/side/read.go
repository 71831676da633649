package side

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Range is a part of a table. Its bounds mean something only to the side that
// made them. The zero Range is the whole table.
type Range struct {
	From []byte `json:"from,omitempty"`
	To   []byte `json:"to,omitempty"`
}

// Entry is what a side stores under a key. A marker is no entry.
type Entry struct {
	Key record.Key
	// Row is nil if nothing is stored, or if Problem is set. Where only keys
	// were asked for, it is empty but not nil.
	Row record.Row
	// Problem says why what is stored is not a whole row of the table.
	Problem string
	// Vanished says that nothing is stored, and the side knows that damage has removed a row.
	Vanished bool
	// Null says that the Problem is a null in a column that takes none.
	Null bool
	// Stored is such a document as JSON, unless only keys were asked for.
	Stored string
	// Stub, where a side can tell, is the partial row that is stored until a load completes it.
	Stub *record.Row
}

// Unreadable returns the entry, less its key, of a document that is no row for a cause.
func Unreadable(cause error) Entry {
	return Entry{Problem: cause.Error(), Null: errors.Is(cause, record.ErrNull)}
}

// Exists reports whether anything is stored under the key.
func (e Entry) Exists() bool { return e.Row != nil || e.Problem != "" }

// ScanRequest asks for the first chunk of a range.
type ScanRequest struct {
	Table *record.Table
	Range Range
	// MaxBytes is about the most to read. A chunk has at least one row unless
	// the rest of its range, or a stretch of it, is empty.
	MaxBytes int
	KeysOnly bool
	// Abridge lists columns whose long values a Keyed side replaces, as record.Row.AppendAbridged does.
	Abridge []uint32
	// Hash lists columns that a side with KeyBounds hashes: see TextHashBytes.
	Hash []uint32
	// Sums lets a Keyed side that stored each row's record.Row.Sum as it wrote the row give that, and read no row.
	Sums bool
	// SkipDamaged has such a side leave out the rows that do not match their sums.
	SkipDamaged bool
	// Finite lets Rest leave out any stretch of the range that has no row now, as if it had been read now.
	// A reader that has to wait for replay would otherwise follow a table's new keys for ever.
	Finite bool
	// Writers asks for the chunk's, if the side knows them.
	Writers bool
	// Sample says that the chunk needs no watermark. Outside a migration, nothing may then be written.
	Sample bool
	// AsOf, if not empty, is a head of the side, or the High of an earlier chunk. The chunk
	// then need hold no later commit, so it may come from a checkpoint.
	AsOf Positions
}

// Chunk is a run of a table's rows. The reader may keep it.
type Chunk struct {
	// Round is set by a copy, for its Load.
	Round   uint64
	Entries []Entry
	// Sums says that each entry has its row's sum in place of the row.
	Sums bool
	// Vanished has, under SkipDamaged, the keys whose rows damage has removed.
	Vanished []record.Key
	// Hashed lists the columns that were hashed.
	Hashed []uint32
	// Omitted counts the bytes that were abridged or hashed away, or about those that the sums stand for.
	Omitted int
	// High is the high watermark in each stream that the chunk's keys belong
	// to: the chunk holds no later commit. An open log soon reaches it, and so does a log that outlasts a failover.
	High Positions
	// Writers, if not empty, has a number for the transaction that last wrote each entry. All whose
	// numbers are below Ended had ended by High, which also holds for the writers of any other chunk.
	Writers []uint64
	Ended   uint64
	// Rest is the part of the range still to be read, unless Last is set.
	Rest Range
	Last bool
	// Covered is the range that was asked for, less Rest. The reader fills it in.
	Covered Range
}

// LookupRequest asks for some keys of one table.
type LookupRequest struct {
	Table    *record.Table
	Keys     []record.Key
	KeysOnly bool
	// Columns, if set, lets the rows be null outside the key and the columns that have a 1 in it, as record.Row.AppendKnown gives it.
	Columns []byte
	// MaxBytes, if set, has a side with embedded tables fail with ErrTooLarge once the rows, with those of any requests that are gathered with this one, come to more.
	MaxBytes int
	// Hash lists some of a SpanReader's Hashable columns, which it then hashes: see TextHashBytes.
	Hash []uint32
	// Expect, if set, has a whole row or nil for each key. A side that can
	// prove by a hash of its stored content that it would return that row may
	// do so without moving the content.
	Expect []record.Row
	// Glance lets a side that pays for recency skip that, and the watermark. An
	// entry then shows something only if it is the expected one.
	Glance bool
	// Sample says that no watermark is needed. AsOf, if it is then not empty, is
	// an earlier Head of this side, and the entries need hold no later commit.
	Sample bool
	AsOf   Positions
	// Room, if set, is shared by all the requests of a call, which fails with ErrNoRoom if their rows do not fit.
	Room *Room
	// Own lets a Sample hold only what this Side has applied, or has read the cursors of, so that
	// it needs no shard but those of its keys. An entry then shows something only if it is the expected one.
	Own bool
}

// Size is an estimate of a table's size.
type Size struct {
	Rows  int64 `json:"rows"`
	Bytes int64 `json:"bytes"`
	// EmbeddedRows lie under those rows, and count in Bytes.
	EmbeddedRows int64 `json:"embedded_rows,omitempty"`
	// Inserts and Updates, which include deletes, count the rows written since some moment that all tables share. They are zero if unknown.
	Inserts int64 `json:"-"`
	Updates int64 `json:"-"`
}

// Scanner reads ranges of a side's stored content, past the fence.
type Scanner interface {
	// Split cuts a range into about n of like size that cover it exactly,
	// including any keys written later. It may return fewer or more.
	Split(ctx context.Context, t *record.Table, r Range, n int) ([]Range, error)

	// Scan reads one chunk. A key that exists throughout the scans of a range
	// is in exactly one of its chunks.
	Scan(ctx context.Context, request ScanRequest) (Chunk, error)
}

// Reader is a Scanner that can also measure tables and look up keys.
type Reader interface {
	Scanner

	// Sizes estimates each of Config.Tables, cheaply.
	Sizes(ctx context.Context) ([]Size, error)

	// Settle returns once every commit that was in the log when it was called
	// is visible to every later Scan, from any process.
	Settle(ctx context.Context) error

	// Lookup returns an entry for each key, in order, and the high watermark
	// as Scan does. It sees every change that a Log of this Side returned
	// before the call.
	Lookup(ctx context.Context, request LookupRequest) ([]Entry, Positions, error)
}

// Damage is a part of a table whose stored bytes are not those that were written.
type Damage struct {
	Table string `json:"table"`
	Range Range  `json:"range"`
	// Unreadable says that a damaged file held the range. Other replicas have
	// given its rows back, unless they are Missing.
	Unreadable bool `json:"unreadable,omitempty"`
	Missing    bool `json:"missing,omitempty"`
}

// ScrubStep is the outcome of one step of a scrub.
type ScrubStep struct {
	// Damaged is reported at every pass until Mend is called for it.
	Damaged []Damage
	Bytes   int64
	// Resume continues the pass, and is nil at its end.
	Resume []byte
}

// Scrubber is a side whose nodes check their own stored bytes against sums
// that they keep as they write, without sending rows anywhere.
type Scrubber interface {
	// ScrubNodes is the number of nodes that store rows.
	ScrubNodes() int
	// Scrub checks about maxBytes more of Config.Tables on one node.
	Scrub(ctx context.Context, node int, resume []byte, maxBytes int) (ScrubStep, error)
	// Lost returns the ranges in which a node has Missing rows and has not been
	// vouched for, mended or not. It reads no rows, and asks no node that has replicas.
	Lost(ctx context.Context, node int) ([]Damage, error)
	// Mend ends the report of one damage. The node takes the content from a
	// sound replica if it has one, and otherwise keeps what it now stores.
	// Either way every later scan or lookup of the range gives that content.
	Mend(ctx context.Context, node int, damage Damage) error
	// Vouch ends a node's refusal of the application's reads of the rows that
	// were Missing or damaged, and for which Mend found no sound replica.
	Vouch(ctx context.Context, node int) error

	// KeyPasses returns a pass for each node that would store any of a table's keys,
	// which are in order. It reports the damage that accounts for what they hold or lack.
	KeyPasses(ctx context.Context, t *record.Table, keys []record.Key) (map[int]ScrubPass, error)
}

// ScrubPass takes a pass over some of one node a step on, as Scrubber.Scrub does
// for all of it. Its steps come one after another, and may be repeated.
type ScrubPass func(ctx context.Context, resume []byte, maxBytes int) (ScrubStep, error)
