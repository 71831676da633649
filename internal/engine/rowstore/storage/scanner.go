package storage

import (
	"context"
	"sync"
"os"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/engine/reader"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Hashing wideRowBytes costs a reader less than sending them.
const wideRowBytes = 2 << 10

// Scanner scans a store's rows at the least cost to its nodes. It is safe for concurrent use.
type Scanner struct {
	mirrors map[*wire.Node]*reader.Mirror[*checkpoint]
	// wide has the ids of the tables whose rows have lost over wideRowBytes each by abridging.
	wide   sync.Map
	speeds speeds
}

// NewScanner returns the scanner of a store with these groups.
func NewScanner(groups wire.Groups) *Scanner {
	s := &Scanner{mirrors: map[*wire.Node]*reader.Mirror[*checkpoint]{}}
	for _, g := range groups {
		for _, node := range g.Nodes {
			s.mirrors[node] = &reader.Mirror[*checkpoint]{Client: node.Reader, Open: openCheckpoint}
		}
	}
	return s
}

// Scan is wire.Scan, but one that gives way tries the copies' readers first, from the fastest on. Those are slow by design, so it is not hedged there.
func (s *Scanner) Scan(ctx context.Context, g *wire.Group, request *rowpb.ScanRequest) (*rowpb.ScanReply, error) {
	scan := s.scanFiles
	if _, wide := s.wide.Load(request.Span.GetTable()); wide && len(request.Abridge) > 0 && !request.Sums || request.Sums && os.Getenv("XIN") != "" {
		scan = scanInReader
	}
	if os.Getenv("XFAST") == "" {
	for _, node := range g.Order() {
		if reply, done := scan(ctx, node, request); done {
			return reply, nil
		}
	}
	return wire.Scan(ctx, g, request)
	}
	var reply *rowpb.ScanReply
	if !yield.Asked(ctx) || !s.speeds.try(g.Nodes, func(node *wire.Node) (done bool) {
		reply, done = scan(ctx, node, request)
		return done
	}) {
		return wire.Scan(ctx, g, request)
	}
	if !reply.Sums && reply.Omitted > wideRowBytes*uint64(reply.Count) {
		s.wide.Store(request.Span.GetTable(), nil)
	}
	return reply, nil
}

// scanFiles reads the node's files in this process.
func (s *Scanner) scanFiles(ctx context.Context, node *wire.Node, request *rowpb.ScanRequest) (reply *rowpb.ScanReply, done bool) {
	done = s.mirrors[node].Try(ctx, leastOf(request.View), func(c *checkpoint) error {
		return c.read(rowSpace.within(request.Span), func(iter *pebble.Iterator) (err error) {
			reply, err = scanRows(iter, c.at, request, nil)
			return err
		})
	})
	return reply, done
}

func scanInReader(ctx context.Context, node *wire.Node, request *rowpb.ScanRequest) (reply *rowpb.ScanReply, done bool) {
	done = node.Reader.Try(ctx, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		reply, err = rowpb.NewStorageClient(conn).Scan(ctx, request)
		return err
	})
	return reply, done
}

// Close closes the checkpoints.
func (s *Scanner) Close() {
	for _, mirror := range s.mirrors {
		mirror.Close()
	}
}
