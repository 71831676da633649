package bench

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
)

// Cluster is what a scenario runs on.
type Cluster struct {
	Network  *transport.Network
	Control  api.Caller
	Gateways []string
	URLs     map[side.Role]string
	// Local is nil unless the cluster runs on this machine, for this scenario.
	Local *local.Cluster
}

// WithLocal starts a cluster from this program, in a new directory under
// parent, or under the temporary directory if parent is empty. When use
// returns it stops the cluster and, unless keep is set, removes the directory.
func WithLocal(ctx context.Context, parent string, keep bool, shape local.Shape, use func(*Cluster) error) (err error) {
	dir, err := os.MkdirTemp(parent, "tidemark-")
	if err != nil {
		return err
	}
	if !keep {
		defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	}
	nodes, err := local.Up(ctx, local.Options{Dir: dir, Shape: shape, AllowTamper: true})
	if err != nil {
		return fmt.Errorf("starting a local cluster: %w", err)
	}
	defer func() { err = errors.Join(err, nodes.Down()) }()
	network := nodes.Network()
	defer network.Close()
	return use(&Cluster{
		Network: network, Control: api.NewClient(network, nodes.Control), Gateways: nodes.Gateways,
		URLs: map[side.Role]string{side.Source: nodes.Source, side.Target: nodes.Target}, Local: nodes,
	})
}
