package guard

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/placement"
)

// Turn says whether a shard's lanes stand back for its loads. It is only a hint, and lies in the shard's first ticket.
type Turn int32

// The loads ask for a turn, the lanes grant it, and the lanes end it.
const (
	NoTurn Turn = iota
	TurnAsked
	TurnGranted
)

// Shard is the one that has the guard, or placement.Home.
func (g Guard) Shard() int { return g.shard }

func (s *Set) firstTicket(shard int) Guard {
	if shard == placement.Home {
		return s.guard(ticketID(s.migration, 0), shard)
	}
	return s.guard(ticketID(s.migration, shard*shardTickets), shard)
}

// TurnOn reads a shard's turn.
func (s *Set) TurnOn(ctx context.Context, shard int) (Turn, error) {
	var stored struct{ Turn Turn }
	g := s.firstTicket(shard)
	err := g.collection.FindOne(ctx, g.key).Decode(&stored)
	return stored.Turn, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// MoveTurn moves a shard's turn on, or ends it. To ask for one that has been granted changes nothing.
func (s *Set) MoveTurn(ctx context.Context, shard int, to Turn) error {
	g, update := s.firstTicket(shard), doc("$max", doc("turn", to))
	if to == NoTurn {
		update = doc("$unset", doc("turn", true))
	}
	_, err := g.collection.UpdateOne(ctx, g.key, update)
	return err
}
