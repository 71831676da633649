package drift

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/private"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file spares the source's rows that have excluded columns and no document. Those columns
// are never read, so such a row cannot be kept whole, and no other copy of them exists.

// withoutDocuments returns the keys of those of the source's rows whose excluded values would be deleted with them.
func (k *keeping) withoutDocuments(ctx context.Context, t *record.Table, rows []side.Entry) (keys []record.Key, err error) {
	if k.now.State.Live != side.Target || !t.Excludes() {
		return nil, nil
	}
	request := side.LookupRequest{Table: t, KeysOnly: true}
	for _, row := range rows {
		if row.Exists() {
			request.Keys = append(request.Keys, row.Key)
		}
	}
	if len(request.Keys) == 0 {
		return nil, nil
	}
	documents, err := lookUp(ctx, k.now.Direction.Live, request)
	for i, document := range documents {
		if !document.Exists() {
			keys = append(keys, request.Keys[i])
		}
	}
	return keys, err
}

// refuseExcluded fails if a row of a mismatched key would be deleted with its excluded values.
func (k *keeping) refuseExcluded(ctx context.Context, t *record.Table, rows []side.Entry) error {
	keys, err := k.withoutDocuments(ctx, t, rows)
	if len(keys) == 0 {
		return err
	}
	return private.Errorf("the row %s would be deleted, and its excluded columns are never read; write it to the target, or save it from the source and run `tidemark repair --accept-damage`",
		private.Data(t.AppendKeyJSON(nil, keys[0])))
}

// lastCopies counts the rows that a recopy would delete with their excluded values, and that the application is not known to have deleted.
type lastCopies struct {
	count int64
	first record.Key
}

// findLastCopies leaves out the rows whose deletion replay has yet to apply, or has passed over.
func (c *comparison) findLastCopies(ctx context.Context, rows []side.Entry) error {
	keys, err := c.withoutDocuments(ctx, c.table, rows)
	if err != nil || len(keys) == 0 {
		return err
	}
	source := c.now.Direction.Standby
	if err := replay.NewTracker(c.now.Direction).AwaitPresent(ctx); err != nil {
		return err
	}
	if noter := source.As.Noter; noter != nil {
		if keys, err = noter.NotDeleted(ctx, c.now.State.Epoch, c.table, keys); err != nil || len(keys) == 0 {
			return err
		}
	}
	if rows, err = lookUp(ctx, source, side.LookupRequest{Table: c.table, Keys: keys, KeysOnly: true}); err != nil {
		return err
	}
	// One that has been deleted and made again meanwhile has its document.
	if keys, err = c.withoutDocuments(ctx, c.table, rows); len(keys) > 0 {
		if c.last.count == 0 {
			c.last.first = slices.Clone(keys[0])
		}
		c.last.count += int64(len(keys))
	}
	return err
}

// refusal is nil if there are none.
func (l lastCopies) refusal(t *record.Table) error {
	if l.count == 0 {
		return nil
	}
	rows := private.Errorf("%s without a document, such as %s,", human.Plural(l.count, "row"), private.Data(t.AppendKeyJSON(nil, l.first)))
	return fmt.Errorf("%w %w", rows, &side.MigrationError{
		Cause: "would be deleted with the only copy of the excluded columns",
		WayOn: fmt.Sprintf("find such rows with `tidemark kept` and write them to the target, or save them from the source and run `tidemark recopy %[1]s --accept-loss %[1]s`", t.Name),
	})
}
