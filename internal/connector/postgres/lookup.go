package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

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
)

// Lookup implements side.Reader. It has nothing to wait for, because a Log
// returns no change until queries can see it.
func (s *Side) Lookup(ctx context.Context, request side.LookupRequest) ([]side.Entry, side.Positions, error) {
	entries, err := s.fetch(ctx, request, func(int) bool { return !request.KeysOnly })
	if err != nil || request.Glance || request.Sample {
		return entries, nil, err
	}
	high, err := s.highWatermark(ctx)
	return entries, high, err
}

func (s *Side) fetchWhole(ctx context.Context, t *record.Table, keys []record.Key) ([]side.Entry, error) {
	return s.LookupColumns(ctx, t, keys, nil)
}

// LookupColumns implements side.Projector.
func (s *Side) LookupColumns(ctx context.Context, t *record.Table, keys []record.Key, known []byte) ([]side.Entry, error) {
	return s.fetch(ctx, side.LookupRequest{Table: t, Keys: keys}, func(column int) bool { return column >= len(known) || known[column] != 0 })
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
		q := query{returns: columns, take: func(row record.Row) error {
			entry := entryOf(&arena, request.Table, row, request.KeysOnly)
			found[string(entry.Key)] = entry.Row
			return nil
		}}
		q.table = request.Table.Name
		from, values := q.bindKeys(r, keys)
		// LIMIT keeps the planner from turning the join around.
		q.sql = fmt.Sprintf("SELECT t.* FROM %s, LATERAL (SELECT %s FROM %s AS t WHERE %s LIMIT 1) AS t",
			from, q.returns.list(), r.SQL, keyEquals(r, values))
		return run(ctx, conn, append(turn, q)...)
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
	entries := make([]side.Entry, len(request.Keys))
	for i, key := range request.Keys {
		entries[i] = side.Entry{Key: key, Row: found[string(key)]}
	}
	return entries, nil
}

// parseKey returns a query that fails with a bad value if no row can have the key.
func parseKey(r *catalog.Relation, key record.Key) (q query) {
	from, values := q.bindKeys(r, []record.Key{key})
	q.sql = "SELECT " + list(values) + " FROM " + from
	return q
}
