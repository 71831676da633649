package wire

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/transport"
)

// statusTimeout bounds a call that many callers share, and so none can cancel.
const statusTimeout = 5 * time.Second

// Primary calls the primary's leader.
type Primary struct {
	// Witness, if set before the first call, guards Status and Execute.
	Witness *side.Witness

	group *raftlog.Group

	mu sync.Mutex
	// asking says that a status call is under way. Those who come meanwhile
	// cannot use its answer, and share the next.
	asking bool
	next   *statusCall
}

type statusCall struct {
	done  chan struct{}
	reply *rowpb.StatusReply
	err   error
}

// NewPrimary returns the client of a primary's replicas.
func NewPrimary(network *transport.Network, replicas []string) *Primary {
	return &Primary{group: raftlog.NewGroup(network, replicas)}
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

// Status returns the primary's position and fence as of some moment during the
// call. The reply is shared, and must not be changed.
func (p *Primary) Status(ctx context.Context) (*rowpb.StatusReply, error) {
	p.mu.Lock()
	if p.next == nil {
		p.next = &statusCall{done: make(chan struct{})}
	}
	call := p.next
	if !p.asking {
		p.asking = true
		go p.askStatus()
	}
	p.mu.Unlock()
	select {
	case <-call.done:
		return call.reply, call.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Primary) askStatus() {
	for {
		p.mu.Lock()
		call := p.next
		p.next, p.asking = nil, call != nil
		p.mu.Unlock()
		if call == nil {
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		call.err = p.Witness.Guard(0, func(seen side.Mark) (_ side.Mark, err error) {
			call.reply, err = p.statusAfter(ctx, seen)
			return markOf(call.reply.GetHead()), err
		})
		cancel()
		close(call.done)
	}
}

func (p *Primary) statusAfter(ctx context.Context, seen side.Mark) (*rowpb.StatusReply, error) {
	return Ask(ctx, p, rowpb.PrimaryClient.Status, &rowpb.StatusRequest{Seen: pointOf(seen)})
}

// Show returns the mark of the log's end, or fails with side.ErrAhead if the log lacks seen.
func (p *Primary) Show(ctx context.Context, seen side.Mark) (side.Mark, error) {
	reply, err := p.statusAfter(ctx, seen)
	return markOf(reply.GetHead()), err
}

// Execute runs transactions at most once.
func (p *Primary) Execute(ctx context.Context, request *rowpb.ExecuteRequest) (reply *rowpb.ExecuteReply, err error) {
	err = p.Witness.Guard(0, func(seen side.Mark) (side.Mark, error) {
		request.Seen = pointOf(seen)
		reply, err = AskOnce(ctx, p, rowpb.PrimaryClient.Execute, request)
		return markOf(reply.GetHead()), err
	})
	return reply, err
}

func pointOf(m side.Mark) *rowpb.Point { return &rowpb.Point{Index: m.Commit, Epoch: m.Epoch} }
func markOf(p *rowpb.Point) side.Mark  { return side.Mark{Commit: p.GetIndex(), Epoch: p.GetEpoch()} }
