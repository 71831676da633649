package side

import (
	"context"
	"time"
)

type overtimeKey struct{}

// WithOvertime returns the context for a switch that may hold writes for so much longer than usual.
func WithOvertime(ctx context.Context, overtime time.Duration) context.Context {
	return context.WithValue(ctx, overtimeKey{}, overtime)
}

// Overtime returns that time, or 0.
func Overtime(ctx context.Context) time.Duration {
	overtime, _ := ctx.Value(overtimeKey{}).(time.Duration)
	return overtime
}
