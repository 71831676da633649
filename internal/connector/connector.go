// Package connector picks a database's connector by the scheme of its URL. It
// keeps no state.
package connector

import (
	"context"
	"errors"
	"regexp"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector/docstore"
	"github.com/tidemark/tidemark/internal/connector/mongo"
	"github.com/tidemark/tidemark/internal/connector/mongo/scratch"
	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/connector/rowstore"
	"github.com/tidemark/tidemark/internal/core/rehearse"
	"github.com/tidemark/tidemark/internal/core/side"
)

var schemePattern = regexp.MustCompile(`^([a-zA-Z][a-zA-Z0-9+.-]*)://`)

// schemeOf returns "" unless url starts with a scheme, so that it never returns
// part of a password.
func schemeOf(url string) string {
	if match := schemePattern.FindStringSubmatch(url); match != nil {
		return match[1]
	}
	return ""
}

// Opener opens any database that Tidemark supports.
func Opener(network *transport.Network) side.Opener {
	return func(ctx context.Context, config side.Config) (side.Side, error) {
		return showingRestores(open(ctx, network, config))
	}
}

func open(ctx context.Context, network *transport.Network, config side.Config) (side.Side, error) {
	switch schemeOf(config.URL) {
	case rowstore.Scheme:
		return side.Opened(rowstore.Open(ctx, network, config))
	case docstore.Scheme:
		return side.Opened(docstore.Open(ctx, network, config))
	case "postgres", "postgresql":
		return side.Opened(postgres.Open(ctx, config))
	case "mongodb", "mongodb+srv":
		return side.Opened(mongo.Open(ctx, config))
	default:
		return side.Side{}, errors.New("the URL must start with postgres://, mongodb://, mongodb+srv://, rowstore:// or docstore://")
	}
}

// OpenScratch opens the database of a name beside a target, for a rehearsal.
func OpenScratch(ctx context.Context, target side.Config, name string) (rehearse.Scratch, error) {
	if scheme := schemeOf(target.URL); scheme != "mongodb" && scheme != "mongodb+srv" {
		return nil, errors.New("a rehearsal needs MongoDB as its target; the built-in document store has no databases, validators or indexes")
	}
	return scratch.Open(ctx, target, name)
}

// showingRestores refuses a side that has no way to show that it has gone back in time. The
// leader makes the checks that a side offers, so one that offered none would pass for whole.
func showingRestores(s side.Side, err error) (side.Side, error) {
	if err == nil && s.As.Bookmarker == nil && s.As.Witnessed == nil {
		s.Close()
		return side.Side{}, errors.New("the database's connector cannot show whether it has been restored: it is neither a Bookmarker nor Witnessed")
	}
	return s, err
}
