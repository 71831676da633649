package read

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	// keysPerLookup bounds one round trip, and tablesPerLookup one of its transactions, which keeps their locks.
	keysPerLookup   = 10_000
	tablesPerLookup = 16
	// Looking a key up takes about as long as scanning lookupBytes.
	lookupBytes = 256
	// Fewer than standbyKeys cost the primary less than it would to say how far a standby must be.
	standbyKeys = 64
)

// Lookup implements side.Reader. It waits for no commit to show, because a Log
// returns no change until queries can see it.
func (s *Reader) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return s.Gather(ctx, []side.LookupRequest{request})
}

// Gather implements side.Gatherer. The statements for all its tables go in one round trip.
func (s *Reader) Gather(ctx context.Context, requests []side.LookupRequest) (entries []side.Entry, high side.Positions, err error) {
	if len(requests) == 0 {
		return nil, side.Positions{}, nil
	}
	read := func() (err error) {
		entries, err = s.gather(ctx, requests)
		return err
	}
	if slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return !r.Glance && !r.Sample }) {
		high, err = s.ReadKept(ctx, read)
	} else {
		err = read()
	}
	return entries, high, err
}

func (s *Reader) gather(ctx context.Context, requests []side.LookupRequest) (entries []side.Entry, err error) {
	lookups, readBytes := make([]lookup, len(requests)), 0
	for i, request := range requests {
		r, err := s.Relation(ctx, request.Table)
		if err != nil {
			return nil, err
		}
		wanted := func(column int) bool {
			return !request.KeysOnly && (column >= len(request.Columns) || request.Columns[column] != 0)
		}
		lookups[i] = lookup{LookupRequest: request, found: make(map[string]record.Row, len(request.Keys)), columns: store.Project(r, wanted), readBytes: &readBytes}
		if lookups[i].families, err = s.FamiliesOf(ctx, lookups[i].columns, wanted); err != nil {
			return nil, err
		}
	}
	surplus := false
	read := func(conn *pgxpool.Conn) error {
		readBytes = 0
		for _, trip := range inTrips(lookups, yield.Rows(ctx, lookupBytes, keysPerLookup)) {
			err := s.fetch(ctx, conn, trip)
			if surplus = errors.Is(err, errSurplus); surplus {
				break // which is no fault of the server's
			} else if err != nil {
				return err
			}
		}
		return nil
	}
	if slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return len(r.Keys) >= standbyKeys }) {
		err = s.OnScanServer(ctx, s.oldestFor(requests[0]), read)
	} else {
		err = s.Pools.Read.AcquireFunc(ctx, read)
	}
	if s.NoteCrowding(err); err != nil {
		return nil, err
	} else if surplus {
		return nil, side.ErrTooLarge
	}
	for _, l := range lookups {
		if err := l.Room.Refusal(); err != nil {
			return nil, err
		}
		entries = slices.Grow(entries, len(l.Keys))
		for _, key := range l.Keys {
			row, found := l.found[string(key)]
			if entries = append(entries, side.Entry{Key: key, Row: row}); found && row == nil {
				entries[len(entries)-1].Problem = store.Oversized
			}
		}
	}
	return entries, nil
}

// oldestFor lets a standby answer a sample outside a migration as it stands, since to name the present would be a write.
func (s *Reader) oldestFor(request side.LookupRequest) side.Positions {
	if request.Sample && s.Config.Migration == "" {
		return request.AsOf
	}
	return nil
}

// lookup is a request, or some of its keys. All its parts share found, which has nil for a family that is too large.
type lookup struct {
	side.LookupRequest
	columns  store.Projection
	families *store.Families
	found    map[string]record.Row
	// readBytes is shared by all that are gathered together.
	readBytes *int
}

func (l lookup) of(keys []record.Key) lookup {
	l.Keys = keys
	return l
}

// inTrips cuts lookups into round trips that have at most so many keys.
func inTrips(lookups []lookup, mostKeys int) (trips [][]lookup) {
	room := 0
	for _, l := range lookups {
		for keys := range slices.Chunk(l.Keys, mostKeys) {
			if len(keys) > room {
				trips, room = append(trips, nil), mostKeys
			}
			trips[len(trips)-1], room = append(trips[len(trips)-1], l.of(keys)), room-len(keys)
		}
	}
	return trips
}

// fetch makes one round trip, and takes it apart if that meets a bad value.
func (s *Reader) fetch(ctx context.Context, conn *pgxpool.Conn, trip []lookup) error {
	var unreadable error
	_, err := store.Bisect(trip, func(some []lookup) error { return s.fetchAtOnce(ctx, conn, some...) }, func(l lookup, _ error) bool {
		// A key that the server cannot parse has no row. A bad value that is not in the key is another matter.
		_, err := store.Bisect(l.Keys, func(keys []record.Key) error { return s.fetchAtOnce(ctx, conn, l.of(keys)) }, func(key record.Key, err error) bool {
			if !store.IsBadValue(store.Run(ctx, conn, ParseKey(l.columns.Relation, key))) {
				unreadable = err
			}
			return unreadable == nil
		})
		if err != nil || unreadable != nil {
			unreadable = store.ReadFailure(l.Table.Name, errors.Join(err, unreadable))
		}
		return unreadable == nil
	})
	return cmp.Or(err, unreadable)
}

func (s *Reader) fetchAtOnce(ctx context.Context, conn *pgxpool.Conn, lookups ...lookup) error {
	var arena value.Arena
	var queries []store.Query
	done := 0
	for some := range slices.Chunk(lookups, tablesPerLookup) {
		tables := make([]*catalog.Relation, 0, len(some))
		for _, l := range some {
			tables = append(append(tables, l.columns.Relation), l.families.Embedded()...)
		}
		turn, err := s.TurnAt(ctx, tables...)
		if err != nil {
			return err
		}
		if len(queries) > 0 { // This ends the transaction that the statements so far have shared.
			queries = append(queries, store.Query{SQL: "BEGIN"}, store.Query{SQL: "COMMIT"})
		}
		if queries = append(queries, turn...); len(lookups) >= store.ManyStatements {
			queries = append(queries, store.KeepPlans)
		}
		for _, l := range some {
			q := l.query(conn, &arena)
			q.Judge = func() error { done++; return nil }
			queries = append(queries, q)
		}
	}
	err := store.Run(ctx, conn, queries...)
	if err == nil || store.IsBadValue(err) {
		return err
	}
	return store.ReadFailure(lookups[min(done, len(lookups)-1)].Table.Name, err)
}

func (l lookup) query(conn *pgxpool.Conn, arena *value.Arena) store.Query {
	r := l.columns.Relation
	q := store.Query{Table: l.Table.Name, Recurs: true, Returns: l.columns, Take: func(row record.Row) error {
		if *l.readBytes += len(row); l.MaxBytes > 0 && *l.readBytes > l.MaxBytes {
			conn.Conn().PgConn().Conn().Close() // The rest may be any size.
			return errSurplus
		}
		if l.Room.Take(len(row)) == nil {
			entry := entryOf(arena, l.Table, row, l.KeysOnly, l.families)
			l.found[string(entry.Key)] = entry.Row
		}
		return nil
	}}
	from, values := q.BindKeys(r, l.Keys)
	q.SQL = fmt.Sprintf("SELECT t.* FROM %s, %s", from, store.RowOf(r, q.Returns.List(), values))
	l.families.Extend(&q)
	return q
}

// ParseKey returns a query that fails with a bad value if no row can have the key.
func ParseKey(r *catalog.Relation, key record.Key) (q store.Query) {
	from, values := q.BindKeys(r, []record.Key{key})
	q.SQL = "SELECT " + store.List(values) + " FROM " + from
	return q
}
