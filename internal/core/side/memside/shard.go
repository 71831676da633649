package memside

import (
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Origin is who made a version.
type Origin string

// The origins.
const (
	Application Origin = "application"
	Replay      Origin = "replay"
	Copy        Origin = "copy" // a load, a wipe, or the dropping of markers
	Foreign     Origin = "foreign"
	Restored    Origin = "restored" // only an Observer sees this, when a disk is swapped
)

// Version is one thing that a key has held.
type Version struct {
	// Row is nil for no row, and partial for a stub.
	Row    record.Row
	Origin Origin
}

// cell is a key's newest version. Cells never change, so snapshots share them.
type cell struct {
	Version
	marker    bool
	problem   string
	visibleAt time.Time
	previous  *cell
	// commit is the one that wrote it.
	commit uint64
}

func (c *cell) exists() bool { return c.Row != nil || c.problem != "" }

// address is a key of a table.
type address struct{ table, key string }

// logged is one change in a shard's log.
type logged struct {
	side.Change
	columns int // the table's, when the change was made
}

// commit is one entry of a shard's log. Its number is its index plus 1.
type commit struct {
	changes []logged
	fence   bool
}

// shard is all that one shard has on disk.
type shard struct {
	index    int
	observer Observer

	cells     map[address]*cell
	log       []commit
	trimmed   side.Position // the log up to here is gone
	keepsLog  bool
	visibleAt time.Time // when all of the log is visible
	reader    int       // counts the logs that have been opened

	migration string
	left      []string // the migrations that have been retired
	closedBy  []string // those of them that left the shard closed
	fence     side.Fence
	fenced    map[string]bool // the tables that the fence covers
	cursors   side.Cursors
	gates     map[string]side.Gate
	spool     spool

	occupant     string // the migration that the fence is of, also after its end
	planRevision uint64
	bookmark     uint64
	moved        map[string]bool // a source's tables that finished migrations have closed
	restarts     []restart
	deposits     map[string]deposit // by migration; it is replaced, and never changed
}

func newShard(index int, observer Observer) *shard {
	return &shard{
		index: index, observer: observer, moved: map[string]bool{},
		cells: map[address]*cell{}, fenced: map[string]bool{}, cursors: side.Cursors{}, gates: map[string]side.Gate{},
	}
}

func (sh *shard) setFence(fence side.Fence) {
	sh.fence = fence
	sh.observer.Fenced(sh.index, fence)
}

func (sh *shard) clone() *shard {
	c := *sh
	c.cells, c.log, c.left = maps.Clone(sh.cells), slices.Clip(sh.log), slices.Clip(sh.left)
	c.closedBy, c.moved = slices.Clip(sh.closedBy), maps.Clone(sh.moved)
	c.fenced, c.cursors, c.gates = maps.Clone(sh.fenced), maps.Clone(sh.cursors), maps.Clone(sh.gates)
	return &c
}

func (sh *shard) head() side.Position { return side.EndOf(uint64(len(sh.log))) }

// clear empties the keys of a table whose cells match.
func (sh *shard) clear(table string, origin Origin, match func(*cell) bool) {
	for at, c := range sh.cells {
		if at.table == table && (c.exists() || c.marker) && match(c) {
			sh.cells[at] = &cell{Version: Version{Origin: origin}, previous: c}
			sh.observer.Wrote(sh.index, table, record.Key(at.key), Version{Origin: origin})
		}
	}
}

func anyCell(*cell) bool    { return true }
func isMarker(c *cell) bool { return c.marker }

// draft is writes to a shard that are not yet committed.
type draft struct {
	store   *Store
	shard   *shard
	cells   map[address]*cell
	written []write
	commit  commit
}

type write struct {
	table *record.Table
	key   record.Key
	Version
}

func (s *Store) draft(sh *shard) *draft {
	return &draft{store: s, shard: sh, cells: map[address]*cell{}}
}

func (d *draft) get(t *record.Table, key record.Key) *cell {
	at := address{t.Name, string(key)}
	for _, cells := range []map[address]*cell{d.cells, d.shard.cells} {
		if c := cells[at]; c != nil {
			return c
		}
	}
	return &cell{}
}

func (d *draft) set(t *record.Table, key record.Key, c cell) {
	c.Row, c.previous, c.commit = slices.Clone(c.Row), d.get(t, key), uint64(len(d.shard.log)+1)
	d.cells[address{t.Name, string(key)}] = &c
	d.written = append(d.written, write{t, key, c.Version})
}

func (d *draft) log(change side.Change) {
	change.Key, change.Row = slices.Clone(change.Key), slices.Clone(change.Row)
	change.Order, change.Txn = d.store.clock, uint64(d.store.clock)
	change.Position = side.Position{Commit: uint64(len(d.shard.log) + 1), Index: uint32(len(d.commit.changes))}
	d.commit.changes = append(d.commit.changes, logged{change, d.store.width(change.Table)})
}

func (d *draft) logRow(t *record.Table, key record.Key, row record.Row) {
	change := side.Change{Kind: side.Put, Table: t, Key: key, Row: row}
	if row == nil {
		change.Kind = side.Delete
	}
	d.log(change)
}

// finish commits the draft, and returns the position after it.
func (d *draft) finish() side.Position {
	maps.Copy(d.shard.cells, d.cells)
	for _, w := range d.written {
		d.shard.observer.Wrote(d.shard.index, w.table.Name, w.key, w.Version)
	}
	d.shard.log = append(d.shard.log, d.commit)
	d.store.wake()
	return d.shard.head()
}

// rejections names the written rows that the store cannot hold.
func (d *draft) rejections() error {
	var rows []side.Rejection
	for _, w := range d.written {
		if reason := d.reject(w.table, w.key); reason != "" {
			rows = append(rows, side.Rejection{Table: w.table, Key: w.key, Reason: reason, Collides: reason == d.collision(w.table, w.key)})
		}
	}
	if rows == nil {
		return nil
	}
	return &side.RejectedError{Rows: rows}
}

func (d *draft) reject(t *record.Table, key record.Key) string {
	row, o := d.get(t, key).Row, d.store.options
	if row == nil {
		return ""
	}
	if o.Reject != nil {
		if reason := o.Reject(t, row); reason != "" {
			return reason
		}
	}
	if o.Role == side.Target && d.shard.gates[t.Name].Step != side.GateClean {
		return ""
	}
	return d.collision(t, key)
}

// collision names a unique index on which a key's row collides with another.
func (d *draft) collision(t *record.Table, key record.Key) string {
	if !d.store.options.UniqueIndexes {
		return ""
	}
	row := d.get(t, key).Row
	for _, index := range t.Indexes {
		for _, cells := range []map[address]*cell{d.cells, d.shard.cells} {
			for at := range cells {
				if at.table == t.Name && at.key != string(key) && collide(t, index, row, d.get(t, record.Key(at.key)).Row) {
					return "it collides on unique index " + index.Name
				}
			}
		}
	}
	return ""
}

func collide(t *record.Table, index record.Index, a, b record.Row) bool {
	as, bs := a.Values(nil, len(t.Columns)), b.Values(nil, len(t.Columns))
	return index.Unique && !slices.ContainsFunc(index.Columns, func(i int) bool { return !samePresent(as[i], bs[i]) })
}

func samePresent(a, b record.Value) bool {
	return a.State == record.Present && b.State == record.Present && slices.Equal(a.Bytes, b.Bytes)
}

// fit cuts or pads a row to a table's columns.
func fit(t *record.Table, row record.Row) record.Row {
	if row == nil {
		return nil
	}
	return withEmbedded(t, record.NewRow(row.Values(nil, len(t.Columns))...), record.Null, record.ValueOf(nil))
}
