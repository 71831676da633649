package changelog

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// scoutKeys is about how many keys a scout remembers, at some 100 bytes each.
const scoutKeys = 1 << 20

// scout finds the documents of updates that are older than any snapshot. It reads the change
// stream up to the present. An update is overtaken if a later event gives its key a whole document, or none.
// Otherwise it left what the key holds now, but for the columns that later partial rows set.
// So each change still gives values of its own position, and a column's last is never left out.
// A delete that may be half of a move is treated as such an update, since it may overtake one.
type scout struct {
	db      *Database
	maxKeys int

	// stream is nil while the scout rests. Nothing more will come before passed.
	stream changestream.Stream
	passed uint64
	// fates has each key that had such an update or delete before full, or at all if that is zero.
	fates map[xxh3.Uint128]fate
	full  uint64
	// trails has those of the keys in fates whose table has excluded columns.
	trails map[xxh3.Uint128]trail
	// emptied has the last commit that dropped or renamed each collection.
	emptied map[string]uint64
	scratch record.Row
}

// fate is what has become of a key.
type fate struct {
	// whole is the last commit of an event that has no partial row, and last that of any event.
	whole, last uint64
	// set has a byte for each column, which is 1 if a partial row has set it since that event.
	set []byte
}

func keyHash(c *documents.Collection, key record.Key) xxh3.Uint128 {
	return xxh3.Hash128Seed(key, xxh3.HashString(c.Name()))
}

// settle gives each of the events, which are in order, its document, or marks it as overtaken.
func (s *scout) settle(ctx context.Context, r *run, events []*rowEvent) error {
	if last := events[len(events)-1].Commit; s.full != 0 && last >= s.full {
		s.close()
	}
	held, now, high, err := s.readPresent(ctx, r, slices.DeleteFunc(slices.Clone(events), func(e *rowEvent) bool { return s.overtakes(e) && !e.mayRenew() }))
	if err != nil {
		return err
	}
	if err := s.readThrough(ctx, events, high); err != nil {
		return err
	}
	for _, e := range events {
		hash, alone := keyHash(e.collection, e.key), held[e.row()] != nil && !r.twins[e.row()]
		if e.mayRenew() && alone && s.emptied[e.collection.Name()] < e.Commit && s.trails[hash].renews(e.Commit, now) {
			continue // it stays the delete that it is
		}
		f := s.fates[hash]
		if e.Document, e.Overtaken = held[e.row()], s.overtakes(e); f.set != nil && !e.Overtaken {
			e.Row = rowWithout(e.collection, e.Document, f.set)
		}
		if e.recalled != nil && f.last > e.Commit {
			e.giveRecalled()
			continue
		}
		if e.Overtaken || f.set != nil {
			e.Until = max(f.last, s.emptied[e.collection.Name()])
			s.db.skipFor(e.Until)
		}
		if e.collection.Table.EveryVersion && !e.undone && !e.replayed && f.last > e.Commit {
			missing := fmt.Sprintf("table %q has every_version, and MongoDB no longer holds a version of one of its documents; raise minSnapshotHistoryWindowInSeconds", e.collection.Table.Name)
			if err := s.db.Excuse(ctx, e.Commit, missing); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *scout) overtakes(e *rowEvent) bool {
	return max(s.fates[keyHash(e.collection, e.key)].whole, s.emptied[e.collection.Name()]) > e.Commit
}

// rowWithout returns a document's row with some columns unchanged, or nil if it has no row.
func rowWithout(c *documents.Collection, document bson.Raw, columns []byte) record.Row {
	row, err := c.Codec.AppendRow(nil, document)
	if err != nil {
		return nil
	}
	values := row.Values(nil, len(columns))
	for i, without := range columns {
		if without != 0 {
			values[i] = record.Value{State: record.Unchanged}
		}
	}
	return record.NewRow(values...)
}

func (d *Database) skipFor(commit uint64) {
	for known := d.SkippedFor.Load(); known < commit && !d.SkippedFor.CompareAndSwap(known, commit); {
		known = d.SkippedFor.Load()
	}
}

// readPresent returns what the events' keys hold at the commit now, and one by which all that has been logged.
func (s *scout) readPresent(ctx context.Context, r *run, events []*rowEvent) (held map[side.RowID]bson.Raw, now, high uint64, err error) {
	if len(events) == 0 {
		return nil, 0, 0, nil
	}
	if now, err = s.db.Now(ctx); err != nil {
		return nil, 0, 0, err
	}
	if held, err = r.readAt(ctx, now, events, nil); err != nil {
		return nil, 0, 0, err
	}
	if high, err = s.db.Now(ctx); err != nil {
		return nil, 0, 0, err
	}
	return held, now, high, s.db.Advance(ctx)
}

// readThrough notes every change of the events' keys up to a commit.
func (s *scout) readThrough(ctx context.Context, events []*rowEvent, high uint64) (err error) {
	if s.stream == nil {
		if s.stream, err = s.db.openStream(ctx, s.db.logQuery(append(call.Doc("updateDescription", 1), txnFields...)), events[0].Commit); err != nil {
			return err
		}
		s.fates, s.trails, s.emptied = map[xxh3.Uint128]fate{}, map[xxh3.Uint128]trail{}, map[string]uint64{}
	}
	for s.passed <= high {
		r := s.stream.Next(ctx)
		if r.Err != nil {
			return r.Err
		}
		for _, e := range r.Events {
			if s.full == 0 && len(s.fates) >= s.maxKeys && e.Commit > events[len(events)-1].Commit {
				s.full = e.Commit
			}
			s.note(e)
		}
		s.passed = r.Passed
	}
	return nil
}

func (s *scout) note(e changestream.Event) {
	for _, name := range e.Emptied(s.db.DB.Name()) {
		s.emptied[name] = e.Commit
	}
	c := s.db.Tables[e.Collection]
	if c == nil || !e.ChangesRow() {
		return
	}
	var space [64]byte
	hash := keyHash(c, c.Codec.AppendKey(space[:0], e.ID))
	f, known := s.fates[hash]
	switch row, partial := partialRow(c, s.scratch[:0], &e); {
	case partial && known:
		set := row.AppendKnown(nil)
		for i := range f.set {
			set[i] |= f.set[i]
		}
		s.scratch, s.fates[hash] = row, fate{whole: f.whole, last: e.Commit, set: set}
	case !partial && (known || s.full == 0 && (e.Operation == "update" || e.Operation == "delete" && e.Loose)):
		s.fates[hash] = fate{whole: e.Commit, last: e.Commit}
		if (e.Operation == "insert" || e.Operation == "delete") && c.Table.Excludes() {
			s.trails[hash] = s.trails[hash].with(&e)
		}
	}
}

// close rests the scout, until it is needed again.
func (s *scout) close() {
	if s.stream != nil {
		s.stream.Close()
	}
	*s = scout{db: s.db, maxKeys: s.maxKeys}
}
