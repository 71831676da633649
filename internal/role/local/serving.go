package local

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/node"
)

const (
	startTimeout = 2 * time.Minute
	probeTimeout = 5 * time.Second
	probePause   = 25 * time.Millisecond
)

// awaitServing returns once every part of the cluster has answered, or as soon
// as a node has exited. A gateway may answer with a refusal that only the operator can lift.
func (c *Cluster) awaitServing(ctx context.Context, network *transport.Network) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	probes := []func(context.Context) error{func(ctx context.Context) error { return c.probeControl(ctx, network) }}
	for _, url := range []string{c.Source, c.Target} {
		if url != "" {
			probes = append(probes, func(ctx context.Context) error { return connector.Ping(ctx, network, url) })
		}
	}
	for _, address := range c.Control {
		probes = append(probes, probeHTTP(network, network.URL(address)+api.HealthPath))
	}
	for _, url := range c.Gateways {
		probes = append(probes, probeHTTP(network, url+api.HealthPath), c.unlessNotServed(network, probeHTTP(network, url+"/v1/tables")))
	}
	for len(probes) > 0 {
		attempt, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probes[0](attempt)
		cancel()
		if i := slices.IndexFunc(c.Nodes, func(n *Node) bool { return !n.is(n.PID) }); i >= 0 {
			return c.Nodes[i].failure()
		}
		refusal, _ := errors.AsType[*api.Refusal](err)
		switch {
		case err == nil:
			probes = probes[1:]
		case ctx.Err() != nil || refusal != nil && strings.HasPrefix(refusal.Message, fmt.Sprint(http.StatusForbidden)):
			return fmt.Errorf("the cluster did not come up: %w", err)
		default:
			time.Sleep(probePause)
		}
	}
	return nil
}

func (c *Cluster) probeControl(ctx context.Context, network *transport.Network) error {
	status, err := api.GetStatus.Do(ctx, api.NewClient(network, c.Control), api.Nothing{})
	if err != nil {
		return err
	}
	for _, worker := range c.Role(node.Worker) {
		if !slices.ContainsFunc(status.Nodes, func(n api.Node) bool { return n.Name == worker.Name }) {
			return fmt.Errorf("the control plane has not heard from %s", worker.Name)
		}
	}
	return nil
}

// unlessNotServed passes a probe that fails while the control plane knows of something that is not served.
func (c *Cluster) unlessNotServed(network *transport.Network, probe func(context.Context) error) func(context.Context) error {
	return func(ctx context.Context) error {
		status, err := api.GetStatus.Do(ctx, api.NewClient(network, c.Control), api.Nothing{})
		if c.NotServed = status.Lost; err != nil || len(c.NotServed) > 0 {
			return err
		}
		return probe(ctx)
	}
}

func probeHTTP(network *transport.Network, url string) func(context.Context) error {
	return func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
		if err != nil {
			return err
		}
		response, err := network.HTTPClient().Do(request)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s answers %s", url, response.Status)
		}
		return errors.Join(err, response.Body.Close())
	}
}
