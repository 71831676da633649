package verify

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// AtRest returns what the live side stores for some keys, and how the standby differs in each.
// That is exact, with no lane to ask, only while neither side can be written.
func (c Checker) AtRest(ctx context.Context, t *record.Table, keys []record.Key) (live []side.Entry, kinds []plan.MismatchKind, err error) {
	beliefs := Sweeper{Table: t}.unknown(keys)
	if live, _, err = c.read(ctx, c.Direction.Live, beliefs, lookupKeys); err != nil {
		return nil, nil, err
	}
	stored, _, err := c.read(ctx, c.Direction.Standby, beliefs, lookupKeys)
	for i := range live {
		kinds = append(kinds, c.mismatch(belief{table: t, Entry: live[i]}, stored[i]))
	}
	return live, kinds, err
}
