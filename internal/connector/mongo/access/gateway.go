package access

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Users is what a stored fence does about the database's users.
type Users interface {
	Keep(ctx context.Context) (changed bool, err error)
	Expel(ctx context.Context) error
	EndSnapshots(ctx context.Context) error
	Open(ctx context.Context) error
	Close(ctx context.Context, to Level, last uint64, writing bool) error
	RefuseNewcomers(ctx context.Context) error
	Release(ctx context.Context) error
	Pause(ctx context.Context) error
	Elsewhere(ctx context.Context) (map[string]Writers, error)
	Beside(ctx context.Context, others []string) (writers Writers, mixed []UserName, err error)
	Ungated(ctx context.Context) ([]side.Problem, error)
	Problems(ctx context.Context, running bool) ([]side.Problem, error)
}

// GatewayOnly stands for a Fence where the server allows no command on users or
// roles. The gateway's own transactions obey the stored fence, and nobody else does.
type GatewayOnly struct{}

// Keep does nothing.
func (GatewayOnly) Keep(context.Context) (bool, error) { return false, nil }

// Expel does nothing.
func (GatewayOnly) Expel(context.Context) error { return nil }

// EndSnapshots does nothing.
func (GatewayOnly) EndSnapshots(context.Context) error { return nil }

// Open does nothing.
func (GatewayOnly) Open(context.Context) error { return nil }

// Close does nothing.
func (GatewayOnly) Close(context.Context, Level, uint64, bool) error { return nil }

// RefuseNewcomers does nothing.
func (GatewayOnly) RefuseNewcomers(context.Context) error { return nil }

// Release does nothing.
func (GatewayOnly) Release(context.Context) error { return nil }

// Pause does nothing.
func (GatewayOnly) Pause(context.Context) error { return nil }

// Elsewhere knows of nobody.
func (GatewayOnly) Elsewhere(context.Context) (map[string]Writers, error) { return nil, nil }

// Beside knows of nobody.
func (GatewayOnly) Beside(context.Context, []string) (Writers, []UserName, error) {
	return Writers{}, nil, nil
}

// Ungated knows of nobody.
func (GatewayOnly) Ungated(context.Context) ([]side.Problem, error) { return nil, nil }

// Problems says what the file has given up.
func (GatewayOnly) Problems(context.Context, bool) ([]side.Problem, error) {
	return []side.Problem{{
		Text: "with `fence: gateway` those who connect to a target directly can read it while it is not live, and only the write block refuses their writes; " +
			"what they get past it goes on record as foreign, and is not carried over",
		Fix: "have the application use the gateway until finish, since the write block stays on until then", Warning: true,
	}}, nil
}
