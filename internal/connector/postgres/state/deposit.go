package state

import (
	"context"

	"github.com/jackc/pgx/v5"
)

// Deposit stores some bytes, unless there are some of a higher rank or the database is in another migration.
func (s State) Deposit(ctx context.Context, rank uint64, sealed []byte) error {
	if kept, err := s.keepsDeposits(ctx); !kept {
		return err
	}
	return s.exec(ctx, `
		INSERT INTO _tidemark.deposit AS d SELECT id, $2, $3 FROM _tidemark.migration WHERE id = $1
		ON CONFLICT (id) DO UPDATE SET rank = excluded.rank, sealed = excluded.sealed WHERE d.rank <= excluded.rank`, s.Migration, rank, sealed)
}

// Deposits returns the bytes of the database's latest migration, by its id.
func (s State) Deposits(ctx context.Context) (map[string][]byte, error) {
	if kept, err := s.keepsDeposits(ctx); !kept {
		return nil, err
	}
	var id string
	var sealed []byte
	found := map[string][]byte{}
	rows, _ := s.Pool.Query(ctx, "SELECT id, sealed FROM _tidemark.deposit")
	_, err := pgx.ForEachRow(rows, []any{&id, &sealed}, func() error {
		found[id] = sealed
		return nil
	})
	return found, Translate(err)
}

// keepsDeposits reports false for a state that is absent, of an earlier format, or another user's.
func (s State) keepsDeposits(ctx context.Context) (kept bool, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM pg_class WHERE relname = 'deposit' AND relnamespace = to_regnamespace('_tidemark') AND pg_has_role(relowner, 'USAGE'))`).Scan(&kept)
	return kept, err
}
