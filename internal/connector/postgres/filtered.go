package postgres

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/side"
)

// PrepareFiltered makes a slot and a publication for each of some parts of the keys, which must be integers.
func (s *Side) PrepareFiltered(ctx context.Context, parts int) error {
	relations, _, err := s.describeConfigured(ctx)
	for part := 0; part < parts && err == nil; part++ {
		name := filteredName(part, parts)
		sql := "CREATE PUBLICATION " + name + " FOR TABLE _tidemark.cursors"
		for _, r := range relations {
			sql += fmt.Sprintf(", %s WHERE ((hashint8(%s) & 65535) %% %d = %d)", r.SQL, r.Columns[r.Table.Key[0]].SQL, parts, part)
		}
		if _, err = s.pools.control.Exec(ctx, sql); err == nil {
			err = wal.Slot{Pool: s.pools.control, Name: name}.Ensure(ctx)
		}
	}
	return err
}

func filteredName(part, parts int) string { return fmt.Sprintf("tidemark_part_%d_of_%d", part, parts) }

// OpenFiltered streams one part of the keys.
func (s *Side) OpenFiltered(ctx context.Context, request side.LogRequest) (*wal.Log, error) {
	relations, _, err := s.describeConfigured(ctx)
	if err != nil {
		return nil, err
	}
	name := filteredName(request.Slice.Part, request.Slice.Of)
	return wal.Open(ctx, wal.Source{
		Slot: wal.Slot{Pool: s.pools.control, Name: name}, Publication: name,
		State: s.state, Tables: s.config.Tables, Relations: relations, Fetch: s.fetchWhole,
	}, request)
}
