package postgres

import "context"

// Deposit implements side.Holder.
func (s *Side) Deposit(ctx context.Context, order uint64, sealed []byte) error {
	return s.State.Deposit(ctx, order, sealed)
}

// Deposits implements side.Holder.
func (s *Side) Deposits(ctx context.Context) (map[string][]byte, error) { return s.State.Deposits(ctx) }
