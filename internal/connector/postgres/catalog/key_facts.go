package catalog

import (
	"context"
	"github.com/jackc/pgx/v5"
)

func (f *facts) readKeyParts(ctx context.Context, tx pgx.Tx) error {
	oids := []uint32{}
	by := map[uint32]*tableFacts{}
	for _, t := range f.tables {
		oids = append(oids, t.OID)
		by[t.OID] = t
	}
	b := &pgx.Batch{}
	queue(b, keyPartsQuery, oids, func(p keyPartFacts) { t := by[p.Table]; t.keyless.parts = append(t.keyless.parts, p) })
	return tx.SendBatch(ctx, b).Close()
}
