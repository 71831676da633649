package storage

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// peerPatience is how long a damaged node waits for a peer that can stand in.
const peerPatience = 30 * time.Second

// salvage replaces the folder of a node that has stopped on a damaged file.
func (n *node) salvage(ctx context.Context) error {
	if len(n.peers.Nodes) == 0 {
		tables, err := n.tablesSoFar(ctx)
		if err != nil {
			return err
		}
		return loss.Replace(n.rowsDir(), func(dir string) error { return n.copyReadable(dir, tables) })
	}
	if err := n.awaitSoundPeer(ctx); err != nil {
		return fmt.Errorf("no other copy can stand in: %w", err)
	}
	return loss.Replace(n.rowsDir(), func(string) error {
		rows, sums, err := n.survey(func(lsm.Wreck) error { return nil }, func(_, _ []byte) error { return nil })
		if errors.Is(err, lsm.ErrDamaged) {
			rows, err = lsm.Ranges{{}}, nil
		}
		if err != nil {
			return err
		}
		return n.losses.Add(rows.Join(sums...), nil, false)
	})
}

func (n *node) awaitSoundPeer(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, peerPatience)
	defer cancel()
	return retry.Until(ctx, func() (bool, error) {
		status, err := n.primary.Status(ctx)
		if err == nil {
			_, err = wire.Read(ctx, n.peers, func(ctx context.Context, peer *wire.Node) (*rowpb.GetReply, error) {
				return peer.Get(ctx, &rowpb.GetRequest{View: &rowpb.View{At: status.Head}})
			})
		}
		return err == nil, err
	})
}

// survey shows the damaged folder to first, and then visits its rows and sums.
func (n *node) survey(first func(lsm.Wreck) error, visit func(key, value []byte) error) (rows, sums lsm.Ranges, err error) {
	wreck, err := lsm.OpenWreck(n.rowsDir(), n.options)
	if err != nil {
		return nil, nil, err
	}
	defer wreck.Close()
	if err = first(wreck); err == nil {
		rows, err = wreck.Survey(byte(rowSpace), visit)
	}
	if err == nil {
		sums, err = wreck.Survey(byte(sumSpace), visit)
	}
	slog.Warn("the storage node has surveyed its damaged files", "node", n.config.Node, "unreadable_ranges", len(rows))
	return rows, sums, err
}

// tablesSoFar returns the addresses of the tables that exist. A later one cannot have lost a row.
func (n *node) tablesSoFar(ctx context.Context) (tables lsm.Range, err error) {
	err = retry.Until(ctx, func() (bool, error) {
		catalog, err := wire.Ask(ctx, n.primary, rowpb.PrimaryClient.Catalog, new(rowpb.CatalogRequest))
		tables.To = wire.AppendAddress(nil, uint32(len(catalog.GetTables())+1), nil)
		return err == nil, err
	})
	return tables, err
}

// copyReadable keeps the sums of lost rows, so the scrub finds each. A row that has lost its sum gets a new one.
func (n *node) copyReadable(dir string, tables lsm.Range) error {
	into, err := lsm.NewCopier(dir, n.options, byte(rowSpace))
	if err != nil {
		return err
	}
	rows, sums, err := n.survey(func(wreck lsm.Wreck) error {
		return errors.Join(into.Whole(wreck, byte(markSpace)), into.Whole(wreck, byte(damageSpace)))
	}, into.Put)
	rows, sums = rows.Within(tables), sums.Within(tables)
	for _, unsummed := range sums {
		err = errors.Join(err, into.Commit(), sumAgain(into, unsummed))
	}
	if err = errors.Join(err, into.Finish()); err != nil {
		return err
	}
	return n.losses.Add(rows.Join(sums...), rows, false)
}

func sumAgain(into *lsm.Copier, addresses lsm.Range) error {
	rows, err := into.NewIter(&pebble.IterOptions{LowerBound: rowSpace.at(nil, addresses.From), UpperBound: rowSpace.at(nil, addresses.To)})
	if err != nil {
		return err
	}
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		sum := record.Row(rows.Value()).Sum()
		err = into.Put(sumSpace.at(nil, rows.Key()[1:]), sum[:])
	}
	return errors.Join(err, rows.Close())
}

func (n *node) reportLosses(request *rowpb.ScrubRequest, reply *rowpb.ScrubReply) {
	for _, table := range request.Tables {
		n.losses.Report(wire.AppendAddress(nil, table, nil), request.OnlyMissing, func(from, to []byte, missing bool) {
			reply.Unreadable = append(reply.Unreadable, &rowpb.Unreadable{Span: &rowpb.Span{Table: table, From: from, To: to}, Missing: missing})
		})
	}
}

// Vouch ends the report of ranges that could not be read, and perhaps their refusal.
func (n *node) Vouch(ctx context.Context, request *rowpb.VouchRequest) (*rowpb.Done, error) {
	for _, span := range request.Mended {
		if err := n.losses.Mend(loss.Span(wire.AppendAddress(nil, span.Table, nil), span.From, span.To)); err != nil {
			return &rowpb.Done{Refusal: wire.Refuse(err)}, nil
		}
	}
	if len(request.Tables) == 0 {
		return new(rowpb.Done), nil
	}
	if err := n.acceptRows(context.WithoutCancel(ctx), request.Tables); err != nil {
		return &rowpb.Done{Refusal: wire.Refuse(err)}, nil
	}
	var prefixes [][]byte
	for _, table := range request.Tables {
		prefixes = append(prefixes, wire.AppendAddress(nil, table, nil))
	}
	return &rowpb.Done{Refusal: wire.Refuse(n.losses.Vouch(prefixes...))}, nil
}
