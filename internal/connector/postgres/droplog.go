package postgres

import "context"

// DropLog implements side.Streamer. It drops the slot, which RenewLog makes again.
func (s *Side) DropLog(ctx context.Context, _ int) error { return s.slot.Drop(ctx) }
