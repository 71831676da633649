package docstore

import (
	"context"
	"errors"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// canSalvage reports whether a node has stopped on damage that it can get past.
func (n *node) canSalvage(err error) bool {
	return lsm.IsDamage(err) || errors.Is(err, raftlog.ErrCorrupt) && (len(n.peers()) > 1 || n.saved)
}

// salvage replaces the folders of a node that has stopped on a damaged file.
func (n *node) salvage(ctx context.Context) error {
	if len(n.peers()) == 1 {
		return n.salvageAlone()
	}
	if err := raftlog.NewGroup(n.config.Network, n.otherPeers()).AwaitStandIns(ctx); err != nil {
		return err
	}
	err := loss.Replace(n.dataDir(), func(string) error {
		unreadable, err := shard.Unreadable(n.dataDir())
		if err != nil {
			return err
		}
		return n.losses.Add(unreadable, nil, false)
	})
	if err != nil {
		return err
	}
	return loss.Replace(n.logDir(), func(string) error { return nil })
}

// salvageAlone drops the log if it can. The pages share its files, and its last
// commands, which nobody was told of, may need the very documents that are lost.
func (n *node) salvageAlone() error {
	if n.saved {
		if err := loss.Replace(n.logDir(), func(dir string) error { return raftlog.Begin(dir, n.log.Status().Term, n.state.Applied()) }); err != nil {
			return err
		}
	}
	return loss.Replace(n.dataDir(), func(dir string) error {
		unreadable, err := shard.CopyReadable(n.dataDir(), dir)
		if err != nil {
			return err
		}
		return n.losses.Add(unreadable, unreadable, !n.saved)
	})
}

func keyPrefix(collection string) []byte { return append([]byte(collection), 0) }

func (n *node) reportLosses(request *pb.ScrubRequest, reply *pb.ScrubReply) {
	for _, name := range request.Collections {
		n.losses.Report(keyPrefix(name), request.OnlyMissing, func(from, to []byte, missing bool) {
			reply.Unreadable = append(reply.Unreadable, &pb.Unreadable{Span: &pb.Span{Collection: name, From: from, To: to}, Missing: missing})
		})
	}
}

// Vouch ends the report of ranges that could not be read, and perhaps their refusal.
func (n *node) Vouch(_ context.Context, request *pb.VouchRequest) (*pb.Empty, error) {
	for _, span := range request.Mended {
		if err := errors.Join(n.losses.Mend(loss.Span(keyPrefix(span.Collection), span.From, span.To)), n.state.NoteTold(span)); err != nil {
			return nil, err
		}
	}
	if len(request.Collections) == 0 {
		return new(pb.Empty), nil
	}
	var prefixes [][]byte
	for _, name := range request.Collections {
		prefixes = append(prefixes, keyPrefix(name))
	}
	return new(pb.Empty), n.state.Vouch(prefixes...)
}
