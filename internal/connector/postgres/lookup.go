package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	// keysPerLookup bounds one statement.
	keysPerLookup = 10_000
	// Looking a key up takes about as long as scanning lookupBytes.
	lookupBytes = 256
	// Fewer than standbyKeys cost the primary less than it would to say how far a standby must be.
	standbyKeys = 64
	// tablesPerTransaction bounds the locks that a lookup in many tables holds.
	tablesPerTransaction = 16
)

// Lookup implements side.Reader. It has nothing to wait for, because a Log
// returns no change until queries can see it.
func (s *Side) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	return s.Gather(ctx, []side.LookupRequest{request})
}

// Gather implements side.Gatherer.
func (s *Side) Gather(ctx context.Context, requests []side.LookupRequest) ([]side.Entry, side.Positions, error) {
	entries, err := s.fetchAll(ctx, requests, func(i, _ int) bool { return !requests[i].KeysOnly })
	if err != nil || !slices.ContainsFunc(requests, func(r side.LookupRequest) bool { return !r.Glance && !r.Sample }) {
		return entries, side.Positions{}, err
	}
	high, err := s.highWatermark(ctx)
	return entries, high, err
}

func (s *Side) fetchWhole(ctx context.Context, t *record.Table, keys []record.Key) ([]side.Entry, error) {
	return s.fetch(ctx, side.LookupRequest{Table: t, Keys: keys}, func(int) bool { return true })
}

// LookupColumns implements side.Projector.
func (s *Side) LookupColumns(ctx context.Context, requests []side.LookupRequest, known [][]byte) ([]side.Entry, error) {
	return s.fetchAll(ctx, requests, func(i, column int) bool { return column >= len(known[i]) || known[i][column] != 0 })
}

// fetchAll sends the small requests in one round trip. Each of the others has its own, as all do after a failure.
func (s *Side) fetchAll(ctx context.Context, requests []side.LookupRequest, wanted func(request, column int) bool) ([]side.Entry, error) {
	found := make([]map[string]record.Row, len(requests))
	var arena value.Arena
	var small, trip []query
	for i, request := range requests {
		r, err := s.relation(ctx, request.Table)
		if err != nil {
			return nil, err
		}
		if len(requests) > 1 && len(request.Keys) < standbyKeys && !r.Partitioned {
			found[i] = map[string]record.Row{}
			small = append(small, lookUp(project(r, func(column int) bool { return wanted(i, column) }), request, &arena, found[i]))
		}
	}
	for some := range slices.Chunk(small, tablesPerTransaction) {
		trip = append(append(append(trip, query{sql: "BEGIN"}), some...), query{sql: "COMMIT"})
	}
	if trip != nil {
		conn, err := s.pools.read.Acquire(ctx)
		if err != nil {
			return nil, err
		}
		if run(ctx, conn, trip...) != nil {
			clear(found)
		}
		release(ctx, conn)
	}
	entries := make([][]side.Entry, len(requests))
	err := fanout.Run(ctx, len(requests), readConnections, func(ctx context.Context, i int) (err error) {
		if found[i] != nil {
			entries[i] = entriesOf(requests[i].Keys, found[i])
		} else {
			entries[i], err = s.fetch(ctx, requests[i], func(column int) bool { return wanted(i, column) })
		}
		return cmp.Or(err, requests[i].Room.Refusal())
	})
	return slices.Concat(entries...), err
}

func (s *Side) fetch(ctx context.Context, request side.LookupRequest, wanted func(column int) bool) ([]side.Entry, error) {
	r, err := s.relation(ctx, request.Table)
	if err != nil {
		return nil, err
	}
	turn, err := s.turnAt(ctx, r)
	if err != nil {
		return nil, err
	}
	var entries []side.Entry
	read := func(conn *pgxpool.Conn) (err error) {
		entries, err = fetchOn(ctx, conn, turn, project(r, wanted), request)
		return err
	}
	if len(request.Keys) < standbyKeys {
		err = s.pools.read.AcquireFunc(ctx, read)
	} else {
		err = s.onScanServer(ctx, nil, read)
	}
	s.noteCrowding(err)
	return entries, err
}

func fetchOn(ctx context.Context, conn *pgxpool.Conn, turn []query, columns projection, request side.LookupRequest) ([]side.Entry, error) {
	r := columns.Relation
	var arena value.Arena
	found := make(map[string]record.Row, len(request.Keys))
	var unreadable error
	try := func(keys []record.Key) error {
		some := request
		some.Keys = keys
		return run(ctx, conn, append(turn, lookUp(columns, some, &arena, found))...)
	}
	// A key that the server cannot parse has no row. A bad value that is not in the key is another matter.
	absent := func(key record.Key, err error) bool {
		if !isBadValue(run(ctx, conn, parseKey(r, key))) {
			unreadable = err
		}
		return unreadable == nil
	}
	for keys := range slices.Chunk(request.Keys, yield.Rows(ctx, lookupBytes, keysPerLookup)) {
		if _, err := bisect(keys, try, absent); err != nil || unreadable != nil {
			return nil, readFailure(request.Table.Name, errors.Join(err, unreadable))
		}
	}
	return entriesOf(request.Keys, found), nil
}

// lookUp returns the query that adds a request's rows to found.
func lookUp(columns projection, request side.LookupRequest, arena *value.Arena, found map[string]record.Row) query {
	q := query{table: request.Table.Name, returns: columns, take: func(row record.Row) error {
		if request.Room.Take(len(row)) == nil {
			entry := entryOf(arena, request.Table, row, request.KeysOnly)
			found[string(entry.Key)] = entry.Row
		}
		return nil
	}}
	from, values := q.bindKeys(columns.Relation, request.Keys)
	q.sql = fmt.Sprintf("SELECT t.* FROM %s, %s", from, rowOf(columns.Relation, columns.list(), values))
	return q
}

func entriesOf(keys []record.Key, found map[string]record.Row) []side.Entry {
	entries := make([]side.Entry, len(keys))
	for i, key := range keys {
		entries[i] = side.Entry{Key: key, Row: found[string(key)]}
	}
	return entries
}

// parseKey returns a query that fails with a bad value if no row can have the key.
func parseKey(r *catalog.Relation, key record.Key) (q query) {
	from, values := q.bindKeys(r, []record.Key{key})
	q.sql = "SELECT " + list(values) + " FROM " + from
	return q
}
