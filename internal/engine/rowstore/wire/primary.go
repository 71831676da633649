package wire

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

const (
	// statusTimeout bounds a call that many callers share, and so none can cancel.
	statusTimeout = 5 * time.Second
	// PromptTimeout is how long a prompt write waits for its rows. Another copy has been asked by then.
	PromptTimeout = hedgeAfter + 50*time.Millisecond
)

// Primary calls the primary's leader.
type Primary struct {
	// Witness, if set before the first call, guards Status and Execute.
	Witness side.Witness

	*SharedStatus
	group *raftlog.Group
}

// NewPrimary returns the client of a primary's replicas.
func NewPrimary(network *transport.Network, replicas []string) *Primary {
	p := &Primary{Witness: side.NoWitness{}, group: raftlog.NewGroup(network, replicas)}
	p.SharedStatus = p.Paced(0)
	return p
}

// method is a method expression of rowpb.PrimaryClient.
type method[Q any, R Reply] func(rowpb.PrimaryClient, context.Context, Q, ...grpc.CallOption) (R, error)

// Ask makes a call that does no harm if it is made twice.
func Ask[Q any, R Reply](ctx context.Context, p *Primary, m method[Q, R], request Q) (reply R, err error) {
	err = p.group.Call(ctx, raftlog.Repeatable, m.bind(request, &reply))
	return Checked(reply, err)
}

// AskOnce makes a call that must take effect at most once.
func AskOnce[Q any, R Reply](ctx context.Context, p *Primary, m method[Q, R], request Q) (reply R, err error) {
	err = p.group.Call(ctx, raftlog.Once, m.bind(request, &reply))
	return Checked(reply, err)
}

func (m method[Q, R]) bind(request Q, reply *R) func(context.Context, *grpc.ClientConn) error {
	return func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		*reply, err = m(rowpb.NewPrimaryClient(conn), ctx, request)
		return err
	}
}

// Paced returns a way to the status whose calls start at least gap apart while it has many callers.
func (p *Primary) Paced(gap time.Duration) *SharedStatus {
	return &SharedStatus{ask: p.askStatus, gap: gap}
}

func (p *Primary) askStatus() (reply *rowpb.StatusReply, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	err = p.Witness.Guard(ctx, 0, func(seen side.Mark) (_ side.Mark, err error) {
		reply, err = p.statusAfter(ctx, seen)
		return markOf(reply.GetHead()), err
	})
	return reply, err
}

func (p *Primary) statusAfter(ctx context.Context, seen side.Mark) (*rowpb.StatusReply, error) {
	return Ask(ctx, p, rowpb.PrimaryClient.Status, &rowpb.StatusRequest{Seen: pointOf(seen)})
}

// Show returns the mark of the log's end, or fails with side.ErrAhead if the log lacks seen.
func (p *Primary) Show(ctx context.Context, seen side.Mark) (side.Mark, error) {
	reply, err := p.statusAfter(ctx, seen)
	return markOf(reply.GetHead()), err
}

// RunsSince is raftlog.Group's.
func (p *Primary) RunsSince(ctx context.Context, index uint64) bool {
	return p.group.RunsSince(ctx, index)
}

// Execute runs transactions at most once.
func (p *Primary) Execute(ctx context.Context, request *rowpb.ExecuteRequest) (reply *rowpb.ExecuteReply, err error) {
	err = p.Witness.Guard(ctx, 0, func(seen side.Mark) (side.Mark, error) {
		request.Seen = pointOf(seen)
		reply, err = AskOnce(ctx, p, rowpb.PrimaryClient.Execute, request)
		return markOf(reply.GetHead()), err
	})
	return reply, err
}

func pointOf(m side.Mark) *rowpb.Point { return &rowpb.Point{Index: m.Commit, Epoch: m.Epoch} }
func markOf(p *rowpb.Point) side.Mark  { return side.Mark{Commit: p.GetIndex(), Epoch: p.GetEpoch()} }
