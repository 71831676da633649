package docstore

import (
	"context"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/sidetest"
	"github.com/tidemark/tidemark/internal/engine/docstore/docstoretest"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

func TestConformance(t *testing.T) {
	for _, shape := range []struct{ shards, replicas int }{{3, 1}, {2, 3}} {
		t.Run(fmt.Sprintf("%dx%d", shape.shards, shape.replicas), func(t *testing.T) {
			sidetest.Run(t, sidetest.Harness{Role: side.Target, Parallel: 4, New: func(t *testing.T) sidetest.Database {
				return database(docstoretest.Start(t, shape.shards, shape.replicas))
			}})
		})
	}
}

func database(cluster *docstoretest.Cluster) sidetest.Database {
	overwrite := func(silent bool) func(context.Context, *record.Table, record.Key, record.Row) error {
		return func(ctx context.Context, shape *record.Table, key record.Key, row record.Row) error {
			s, err := Open(ctx, cluster.Network, side.Config{URL: cluster.URL})
			if err != nil {
				return err
			}
			t, op := newTable(shape), wire.Item{Kind: wire.Delete, Key: key}
			if row != nil {
				op.Kind = wire.Put
				if op.Body, err = t.appendDocument(nil, row); err != nil {
					return err
				}
			}
			return s.tamper(ctx, t, op, Tampering{Silent: silent})
		}
	}
	return sidetest.Database{
		URL: cluster.URL, Write: overwrite(false), Corrupt: overwrite(true),
		Open: func(ctx context.Context, config side.Config) (side.Side, error) {
			return side.Opened(Open(ctx, cluster.Network, config))
		},
	}
}
