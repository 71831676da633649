package replay

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// takenDeletions is how many keys are handled at a time.
const takenDeletions = 4096

// NoteDeletions implements side.Noter. It does not touch the tables, which may be locked or have any shape.
func (s *Receiver) NoteDeletions(ctx context.Context, epoch uint64, deletions []side.Change) error {
	tables, keys := make([]string, len(deletions)), make([][]byte, len(deletions))
	for i, change := range deletions {
		tables[i], keys[i] = change.Table.Name, change.Key
	}
	_, err := s.Pools.Replay.Exec(ctx, `
		INSERT INTO _tidemark.deletions (epoch, name, key)
		SELECT $2, name, key FROM _tidemark.current($1), ROWS FROM (pg_catalog.unnest($3::text[]), pg_catalog.unnest($4::bytea[])) AS d (name, key)`,
		s.Config.Migration, int64(epoch), tables, keys)
	return state.Translate(err)
}

// NotDeleted implements side.Noter.
func (s *Receiver) NotDeleted(ctx context.Context, epoch uint64, t *record.Table, keys []record.Key) (rest []record.Key, err error) {
	err = s.Pools.Control.QueryRow(ctx, `
		SELECT array_agg(k.key ORDER BY k.place) FROM pg_catalog.unnest($3::bytea[]) WITH ORDINALITY AS k (key, place)
		WHERE NOT EXISTS (SELECT FROM _tidemark.deletions d WHERE (d.epoch, d.name, d.key) = ($1, $2, k.key))`,
		int64(epoch), t.Name, keys).Scan(&rest)
	return rest, state.Translate(err)
}

// TakeDeletions implements side.Noter.
func (s *Receiver) TakeDeletions(ctx context.Context, epoch uint64, t *record.Table, handle func([]record.Key) error) error {
	for {
		var ids []int64
		var keys []record.Key
		err := s.Pools.Control.QueryRow(ctx, `
			SELECT array_agg(id), array_agg(DISTINCT key) FROM (SELECT * FROM _tidemark.deletions WHERE (epoch, name) = ($1, $2) ORDER BY id LIMIT $3) AS d`,
			int64(epoch), t.Name, takenDeletions).Scan(&ids, &keys)
		if err != nil || len(ids) == 0 {
			return state.Translate(err)
		}
		if err := handle(keys); err != nil {
			return err
		}
		_, err = s.Pools.Control.Exec(ctx, "DELETE FROM _tidemark.deletions WHERE (epoch, name) = ($1, $2) AND id = ANY ($3)", int64(epoch), t.Name, ids)
		if err != nil {
			return state.Translate(err)
		}
	}
}
