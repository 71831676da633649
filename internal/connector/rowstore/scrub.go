package rowstore

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// ScrubNodes returns the number of storage nodes, counting every copy.
func (s *Store) ScrubNodes() int { return len(s.topology.Storage) }

func (s *Store) storageNode(node int) (*wire.Node, error) {
	if node < 0 || node >= s.ScrubNodes() {
		return nil, fmt.Errorf("there is no storage node %d among %d", node, s.ScrubNodes())
	}
	return s.storage[s.topology.GroupOf(node)].Nodes[node%s.topology.Copies], nil
}

// Scrub has one node compare some of its rows with their sums.
func (s *Store) Scrub(ctx context.Context, node int, resume []byte, maxBytes int) (side.ScrubStep, error) {
	view, err := s.view(ctx)
	if err != nil {
		return side.ScrubStep{}, err
	}
	return s.scrub(ctx, node, &rowpb.ScrubRequest{View: view, Resume: resume, MaxBytes: uint64(max(maxBytes, 0))})
}

// Lost implements side.Scrubber.
func (s *Store) Lost(ctx context.Context, node int) ([]side.Damage, error) {
	if s.topology.Copies > 1 {
		return nil, nil
	}
	step, err := s.scrub(ctx, node, &rowpb.ScrubRequest{OnlyMissing: true})
	return step.Damaged, err
}

func (s *Store) scrub(ctx context.Context, node int, request *rowpb.ScrubRequest) (side.ScrubStep, error) {
	client, err := s.storageNode(node)
	if err != nil {
		return side.ScrubStep{}, err
	}
	if request.Tables == nil {
		if request.Tables, err = s.migrated(ctx); err != nil {
			return side.ScrubStep{}, err
		}
	}
	request.Migration = s.config.Migration
	reply, err := wire.Checked(client.Scrub(ctx, request))
	if err != nil {
		return side.ScrubStep{}, fmt.Errorf("storage node %s: %w", client.Address, err)
	}
	c, err := s.catalogSince(ctx, 1) // It is emptied when the primary changes.
	if err != nil {
		return side.ScrubStep{}, err
	}
	step := side.ScrubStep{Bytes: reply.Bytes, Resume: reply.Resume}
	add := func(span *rowpb.Span, damage side.Damage) {
		t := c.tables.ByID(span.GetTable())
		if t == nil {
			err = fmt.Errorf("storage node %s scrubbed a table that it was not asked to", client.Address)
			return
		}
		damage.Table, damage.Range = t.Shape.Name, side.Range{From: span.From, To: span.To}
		step.Damaged = append(step.Damaged, damage)
	}
	for _, u := range reply.Unreadable {
		add(u.Span, side.Damage{Unreadable: true, Missing: u.Missing})
	}
	for _, span := range reply.Damaged {
		add(span, side.Damage{})
	}
	return step, err
}

// Vouch implements side.Scrubber.
func (s *Store) Vouch(ctx context.Context, node int) error {
	tables, err := s.migrated(ctx)
	if err != nil {
		return err
	}
	return s.vouch(ctx, node, &rowpb.VouchRequest{Tables: tables})
}

func (s *Store) vouch(ctx context.Context, node int, request *rowpb.VouchRequest) error {
	client, err := s.storageNode(node)
	if err != nil {
		return err
	}
	if _, err := wire.Checked(client.Vouch(ctx, request)); err != nil {
		return fmt.Errorf("storage node %s: %w", client.Address, err)
	}
	return s.dropCache(ctx)
}

// dropCache has the primary forget its cached rows, so that a transaction too sees what the nodes now store.
func (s *Store) dropCache(ctx context.Context) error {
	_, err := s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_DropCache{DropCache: new(rowpb.DropCache)}})
	return err
}

// Mend has a node settle one damage.
func (s *Store) Mend(ctx context.Context, node int, damage side.Damage) error {
	client, err := s.storageNode(node)
	if err != nil {
		return err
	}
	t, err := s.named(ctx, damage.Table)
	if err != nil {
		return err
	}
	request := &rowpb.MendRequest{Migration: s.config.Migration, Span: &rowpb.Span{Table: t.ID, From: damage.Range.From, To: damage.Range.To}}
	if damage.Unreadable {
		return s.vouch(ctx, node, &rowpb.VouchRequest{Mended: []*rowpb.Span{request.Span}})
	}
	if request.View, err = s.view(ctx); err != nil {
		return err
	}
	if _, err := wire.Checked(client.Mend(ctx, request)); err != nil {
		return fmt.Errorf("storage node %s: %w", client.Address, err)
	}
	return s.dropCache(ctx)
}
