package primary

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

// EachHeir calls do for every host that answers as a primary and has not been outlived, with a pool like a bound one that reaches only that host.
// It is for a dispute, in which a bound pool reaches none, while the application may well have moved to the one that was promoted.
func (f *Finder) EachHeir(ctx context.Context, like *pgxpool.Pool, do func(*pgxpool.Pool) error) error {
	f.mu.Lock()
	heirs := slices.DeleteFunc(f.servers(), func(s *server) bool { return !s.seen.primary || f.outlived(s.seen) })
	f.mu.Unlock()
	return errors.Join(fanout.All(len(heirs), fanout.NoLimit, func(i int) error {
		config := like.Config()
		config.BeforeConnect, config.PrepareConn, config.ConnConfig.ValidateConnect = nil, nil, nil
		heirs[i].aim(&config.ConnConfig.Config)
		pool, err := pgxpool.NewWithConfig(ctx, config)
		if err != nil {
			return err
		}
		defer pool.Close()
		return do(pool)
	})...)
}
