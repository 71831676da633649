package catalog

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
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
			// Until the plan follows, a key's new type may round or pad one key into another. No integer does.
			planned := r.Table.Columns[i]
			retyped := planned.Native != "" && planned.Native != a.Native && !planned.Type.IsInteger()
			fresh.Columns[i].Alters = fresh.Columns[i].Alters || retyped && slices.Contains(r.Table.Key, i)
		}
	})
	err := pool.SendBatch(ctx, batch).Close()
	if err == nil {
		fresh.ConfinedTo, err = confine.Owner(ctx, pool, r.OID, false)
	}
	return &fresh, err
}

func (a attributeFacts) alwaysIdentity() bool { return a.Identity == "a" }
