package store

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
)

// Short names for what nearly every file uses.
var (
	Doc         = call.Doc
	Durably     = call.Durably
	HasCode     = call.HasCode
	Ignoring    = call.Ignoring
	IgnoringErr = call.IgnoringError
	Under       = call.Under
	Refusal     = call.Refusal
	IDOnly      = documents.IDOnly
)

// All reads a cursor to its end.
func All[T any](ctx context.Context, cursor *mongo.Cursor, err error) ([]T, error) {
	return call.All[T](ctx, cursor, err)
}

// InParallel does each item, a few at a time.
func InParallel[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	return call.InParallel(ctx, items, do)
}
