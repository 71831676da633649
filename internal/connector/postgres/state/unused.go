package state

import (
	"context"
	"fmt"
	"time"
)

// unusedWithin is how long the transactions on a table that is to be released have to end.
const unusedWithin = time.Second

// RequireUnused fails unless the transactions that are using some tables soon end.
func (s State) RequireUnused(ctx context.Context, p Planned) error {
	tables, err := collect[uint32](ctx, s, "SELECT c.oid FROM "+namedTables, p.Schemas, p.Names)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, unusedWithin)
	defer cancel()
	if err := s.outlast(ctx, tables, users); err != nil {
		return fmt.Errorf("a transaction on the source, such as a report's or a dump's, is using one of %q, which could not open before its end; wait for it, or end it: %w", p.Names, err)
	}
	return nil
}
