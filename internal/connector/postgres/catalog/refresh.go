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
	fresh, err := Refresh(ctx, pool, []*Relation{r})
	return fresh[0], err
}

// Refresh is Refreshed for many relations, in as many round trips. No two may be of one table.
func Refresh(ctx context.Context, pool *pgxpool.Pool, relations []*Relation) (fresh []*Relation, _ error) {
	byOID := map[uint32]*Relation{}
	for _, r := range relations {
		own := *r
		own.Columns = slices.Clone(r.Columns)
		byOID[r.OID], fresh = &own, append(fresh, &own)
	}
	batch := &pgx.Batch{}
	batch.Queue("SELECT pg_catalog.set_config('search_path', 'pg_catalog', true)") // so that names are printed with their schemas
	queue(batch, attributesQuery, OIDs(relations), func(a attributeFacts) {
		r := byOID[a.Table]
		if i := r.Place(a.Name); i >= 0 {
			r.Columns[i].Default, r.Columns[i].AlwaysIdentity = a.Default, a.alwaysIdentity()
			// Until the plan follows, a key's new type may round or pad one key into another. No integer does.
			planned := r.Table.Columns[i]
			retyped := planned.Native != "" && planned.Native != a.Native && !planned.Type.IsInteger()
			r.Columns[i].Alters = r.Columns[i].Alters || retyped && slices.Contains(r.Table.Key, i)
		}
	})
	if err := pool.SendBatch(ctx, batch).Close(); err != nil {
		return fresh, err
	}
	owners, err := confine.Owners(ctx, pool, OIDs(relations), false)
	for _, r := range fresh {
		r.ConfinedTo = owners[r.OID]
	}
	return fresh, err
}

// OIDs returns those of some relations, in order.
func OIDs(relations []*Relation) []uint32 {
	oids := make([]uint32, len(relations))
	for i, r := range relations {
		oids[i] = r.OID
	}
	return oids
}

func (a attributeFacts) alwaysIdentity() bool { return a.Identity == "a" }
