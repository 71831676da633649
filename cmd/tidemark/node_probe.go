package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
)

const probeTimeout = 4 * time.Second

func probeCommand() *cobra.Command {
	var at string
	var ready bool
	command := leaf("probe --at HOST:PORT", `Exit 0 if a node answers.

This is for a supervisor whose own probes cannot show a client certificate.`, func(cmd *cobra.Command) error {
		if _, _, err := net.SplitHostPort(at); err != nil || strings.ContainsAny(at, "/@?#") {
			return usagef("--at takes HOST:PORT, not %q", at)
		}
		return withNetwork(cmd, func(network *transport.Network) error {
			if err := probe(cmd.Context(), network, at, map[bool]string{false: api.HealthPath, true: "/readyz"}[ready]); err != nil {
				return err
			}
			return output(cmd).Done("ok")
		})
	})
	command.Flags().StringVar(&at, "at", "", "the `HOST:PORT` of a control node, a gateway or a --debug-listen")
	command.Flags().BoolVar(&ready, "ready", false, "also ask that this control node has heard from a leader")
	return require(command, "at")
}

func probe(ctx context.Context, network *transport.Network, address, path string) error {
	if err := network.CheckAddress(address); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, network.URL(address)+path, nil)
	if err != nil {
		return err
	}
	response, err := network.HTTPClient().Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s with %s", address, path, response.Status)
	}
	return nil
}
