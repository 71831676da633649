// Package local runs a cluster on one machine, one process a node.
//
// A cluster's directory holds cluster.json, the token and a directory for each node. Which
// process is a node is told by the lock in its directory and never by a stored
// id, so a node may be restarted by anyone, from its Argv.
//
// Different nodes may be handled from different goroutines.
package local

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/role/node"
)

const (
	fileName = "cluster.json"
	// TokenFile holds the token of a cluster without credentials. Up renews it, since anyone could have had the ports meanwhile.
	TokenFile = "token"
	version   = 1
)

// Options says what to start.
type Options struct {
	Dir string
	// Binary is the tidemark program. Empty means this one.
	Binary      string
	Shape       Shape
	AllowTamper bool
	// Credentials is the operator's folder, or empty for none. The nodes get
	// the node folder beside it.
	Credentials string
}

// Complete fills in the options whose flags were not given, from the cluster in
// Dir if there is one.
func (o *Options) Complete(given func(flag string) bool) {
	usual := &Cluster{Shape: DefaultShape()}
	if stored, err := Open(o.Dir); err == nil {
		usual = stored
	}
	for i, setting := range o.Shape.Settings() {
		if !given(setting.Flag) {
			*setting.Value = *usual.Shape.Settings()[i].Value
		}
	}
	if !given("allow-tamper") {
		o.AllowTamper = usual.AllowTamper
	}
	o.Credentials = cmp.Or(o.Credentials, usual.Credentials)
}

// Cluster is the content of cluster.json. Source and Target are empty where an
// engine is left out.
type Cluster struct {
	Version  int      `json:"version"`
	Control  []string `json:"control"`
	Gateways []string `json:"gateways"`
	Source   string   `json:"source"`
	Target   string   `json:"target"`
	// Token is empty if there are Credentials.
	Token string `json:"token,omitempty"`

	Shape       Shape  `json:"shape"`
	AllowTamper bool   `json:"allow_tamper"`
	Credentials string `json:"credentials,omitempty"`

	Nodes []*Node `json:"nodes"`

	// NotServed is what Up found to wait for the operator.
	NotServed []string `json:"-"`
}

// Open reads the cluster in a directory, running or not.
func Open(dir string) (*Cluster, error) {
	path := filepath.Join(dir, fileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("no cluster in %s: %w", dir, err)
	}
	c := &Cluster{}
	if err := json.Unmarshal(data, c); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if c.Version != version {
		return nil, fmt.Errorf("%s has version %d, and this program reads version %d", path, c.Version, version)
	}
	// A directory that was copied must not lead to the original's processes.
	for _, n := range c.Nodes {
		n.Dir = filepath.Join(dir, n.Name)
	}
	return c, nil
}

// Up starts a new cluster, or resumes the one in the directory, and returns
// once it serves. The nodes outlive ctx and this process. If Up fails, it
// leaves none of them running.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	if err := cmp.Or(options.Shape.Validate(), options.makeAbsolute()); err != nil {
		return nil, err
	}
	lock, err := node.Lock(options.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	run, err := options.takePorts(ctx)
	if err != nil {
		return nil, err
	}
	defer run.Release()
	network, err := options.network()
	if err != nil {
		return nil, err
	}
	defer network.Close()
	options.Shape.BasePort = run.Base
	c := layOut(options, network)
	// The file comes first, so that down finds the nodes even if this process dies.
	if err := cmp.Or(c.save(options.Dir), c.listReserved()); err != nil {
		return nil, err
	}
	if err = c.each((*Node).Start); err == nil {
		err = cmp.Or(c.save(options.Dir), c.awaitServing(ctx, network))
	}
	if err != nil {
		return nil, errors.Join(err, c.Down())
	}
	return c, nil
}

func (o *Options) network() (*transport.Network, error) {
	if o.Credentials != "" {
		return transport.Load(o.Credentials)
	}
	token, err := transport.RenewToken(filepath.Join(o.Dir, TokenFile))
	return transport.WithToken(token), err
}

func (o *Options) makeAbsolute() (err error) {
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	for _, path := range []*string{&o.Dir, &o.Binary, &o.Credentials} {
		if *path != "" && err == nil {
			*path, err = filepath.Abs(*path)
		}
	}
	return err
}

// takePorts returns the cluster's ports, once it knows that the cluster can start there.
func (o *Options) takePorts(ctx context.Context) (ports.Run, error) {
	base := o.Shape.BasePort
	stored, err := Open(o.Dir)
	switch {
	case err == nil:
		if err := cmp.Or(stored.checkStopped(), o.Shape.conflict(stored.Shape)); err != nil {
			return ports.Run{}, fmt.Errorf("the cluster in %s: %w", o.Dir, err)
		}
		base = stored.Shape.BasePort
	case !errors.Is(err, fs.ErrNotExist):
		return ports.Run{}, err
	case base == 0:
		return ports.Find(ctx, o.Shape.ports())
	}
	return ports.Take(ctx, base, o.Shape.ports())
}

// HoldPorts keeps other clusters from choosing this one's ports, for a caller that stops its nodes.
func (c *Cluster) HoldPorts(ctx context.Context) ports.Run {
	return ports.Hold(ctx, c.Shape.BasePort, c.Shape.ports())
}

func (c *Cluster) checkStopped() error {
	for _, n := range c.Nodes {
		if pid, err := node.Holder(n.Dir); err != nil || pid != 0 {
			return cmp.Or(err, fmt.Errorf("it is running (%s is process %d); stop it with tidemark down", n.Name, pid))
		}
	}
	return nil
}

func (c *Cluster) save(dir string) error {
	data, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".partial") // Its mode is 0600, as the token needs.
	if err != nil {
		return err
	}
	_, err = file.Write(append(data, '\n'))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), filepath.Join(dir, fileName))
}

// listReserved tells each node the cluster's HTTP ports.
func (c *Cluster) listReserved() error {
	var list []byte
	for _, n := range c.Nodes {
		if list = fmt.Appendln(list, n.Debug); n.Role == node.Control || n.Role == node.Gateway {
			list = fmt.Appendln(list, n.Address)
		}
	}
	return c.each(func(n *Node) error {
		return cmp.Or(os.MkdirAll(n.Dir, 0o700), os.WriteFile(filepath.Join(n.Dir, node.ReservedFile), list, 0o600))
	})
}

// Network returns a new Network with the cluster's token.
func (c *Cluster) Network() *transport.Network { return transport.WithToken(c.Token) }

// Role returns the nodes that have a role.
func (c *Cluster) Role(role node.Role) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Role != role })
}

// Down stops every node that runs. Their data stays.
// The gateways go first, to leave their marks, and then the control nodes, which need the stores to end a switch.
func (c *Cluster) Down() error {
	gateways, control := Cluster{Nodes: c.Role(node.Gateway)}, Cluster{Nodes: c.Role(node.Control)}
	return errors.Join(gateways.each((*Node).Stop), control.each((*Node).Stop), c.each((*Node).Stop))
}

func (c *Cluster) each(action func(*Node) error) error {
	return errors.Join(fanout.All(len(c.Nodes), fanout.NoLimit, func(i int) error { return action(c.Nodes[i]) })...)
}
