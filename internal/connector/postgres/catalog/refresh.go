package catalog

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

// Refreshed returns the relation with the defaults and identities that its columns now have.
// Those can change while its record.Table stays the same, so no new plan tells of them.
func (r *Relation) Refreshed(ctx context.Context, pool *pgxpool.Pool) (*Relation, error) {
	fresh := *r
	fresh.Columns = slices.Clone(r.Columns)
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)") // so that names are printed with their schemas
	queue(batch, attributesQuery, []uint32{r.OID}, func(a attributeFacts) {
		if i := r.Place(a.Name); i >= 0 {
			fresh.Columns[i].Default, fresh.Columns[i].AlwaysIdentity = a.Default, a.alwaysIdentity()
		}
	})
	return &fresh, pool.SendBatch(ctx, batch).Close()
}

func (a attributeFacts) alwaysIdentity() bool { return a.Identity == "a" }
