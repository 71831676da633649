package wire

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/reader"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

const (
	// hedgeAfter is how long a copy may be silent before the next is asked too.
	hedgeAfter = 200 * time.Millisecond
	// shunFor is how long a copy that failed or was overtaken is asked last.
	shunFor = time.Second
)

// Node is one storage node.
type Node struct {
	rowpb.StorageClient
	Address      string
	Reader       *reader.Client
	shunnedUntil atomic.Int64
}

// Shunned reports that the node has lately failed a call, or been overtaken.
func (n *Node) Shunned() bool { return n.shunnedUntil.Load() > time.Now().UnixNano() }

// dueProbe picks, each time a shunned node's time is up, the one call that
// finds out whether it has recovered.
func (n *Node) dueProbe(now int64) bool {
	until := n.shunnedUntil.Load()
	return until < now && n.shunnedUntil.CompareAndSwap(until, now+int64(shunFor))
}

// Group is the storage nodes that hold the same rows.
type Group struct {
	Nodes []*Node
	turn  atomic.Uint32
}

// DialGroup returns the group of these nodes.
func DialGroup(network *transport.Network, addresses []string) (*Group, error) {
	g := new(Group)
	for _, address := range addresses {
		conn, err := network.Dial(address)
		if err != nil {
			return nil, err
		}
		g.Nodes = append(g.Nodes, &Node{StorageClient: rowpb.NewStorageClient(conn), Address: address, Reader: &reader.Client{Network: network, Address: address}})
	}
	return g, nil
}

// Groups is every storage group of a store.
type Groups []*Group

// DialGroups returns a topology's groups.
func DialGroups(network *transport.Network, topology layout.Topology) (Groups, error) {
	groups := make(Groups, topology.Groups())
	for i := range groups {
		var err error
		if groups[i], err = DialGroup(network, topology.Members(i)); err != nil {
			return nil, err
		}
	}
	return groups, nil
}

// Order returns the nodes in the order to ask them: in turn, the shunned last.
func (g *Group) Order() []*Node {
	now, start := time.Now().UnixNano(), int(g.turn.Add(1))
	var trusted, shunned []*Node
	for i := range g.Nodes {
		if node := g.Nodes[(start+i)%len(g.Nodes)]; node.shunnedUntil.Load() == 0 || i == 0 && node.dueProbe(now) {
			trusted = append(trusted, node)
		} else {
			shunned = append(shunned, node)
		}
	}
	return append(trusted, shunned...)
}

// Read makes a call that changes nothing, and returns the first copy's answer
// that is no error. It asks each copy at most once.
func Read[R Reply](ctx context.Context, g *Group, call func(context.Context, *Node) (R, error)) (R, error) {
	ask := func(ctx context.Context, node *Node) (R, error) {
		reply, err := Checked(call(ctx, node))
		if err != nil {
			err = fmt.Errorf("storage node %s: %w", node.Address, err)
		}
		return reply, err
	}
	if len(g.Nodes) == 1 {
		return ask(ctx, g.Nodes[0])
	}
	return hedge(ctx, g.Order(), ask)
}

// Scan is Read for a scan.
func Scan(ctx context.Context, g *Group, request *rowpb.ScanRequest) (*rowpb.ScanReply, error) {
	return Read(ctx, g, func(ctx context.Context, node *Node) (*rowpb.ScanReply, error) { return node.Scan(ctx, request) })
}

func hedge[R any](ctx context.Context, nodes []*Node, ask func(context.Context, *Node) (R, error)) (R, error) {
	type answer struct {
		from  int
		reply R
		err   error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan answer, len(nodes))
	for asked, failed := 0, 0; ; {
		var impatient <-chan time.Time
		if asked < len(nodes) {
			go func(i int) {
				reply, err := ask(ctx, nodes[i])
				answers <- answer{i, reply, err}
			}(asked)
			asked++
			impatient = time.After(hedgeAfter)
		}
		select {
		case <-impatient:
		case a := <-answers:
			if a.err == nil {
				for _, overtaken := range nodes[:a.from] {
					overtaken.shunnedUntil.Store(time.Now().Add(shunFor).UnixNano())
				}
				nodes[a.from].shunnedUntil.Store(0)
				return a.reply, nil
			}
			if failed++; failed == len(nodes) {
				return a.reply, a.err
			}
		}
	}
}
