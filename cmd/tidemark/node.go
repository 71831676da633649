package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/role/cli"
	"github.com/tidemark/tidemark/internal/role/control"
	"github.com/tidemark/tidemark/internal/role/gateway"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/role/worker"
)

func nodeCommand() *cobra.Command {
	return group("node", "Run one node; this is what each machine of a real cluster starts",
		controlNode(), workerNode(), gatewayNode(), primaryNode(), storageNode(), targetNode(), probeCommand())
}

// roleCommand runs one role. Its fields are set by the time that the role runs.
type roleCommand struct {
	*cobra.Command
	node.Process
	node.Address
	network *transport.Network
	// asReader says that this process is the reader of the node with the same command line.
	asReader bool
}

func newRoleCommand(role node.Role, help string, run func(context.Context, *roleCommand) error) *roleCommand {
	c := &roleCommand{Process: node.Process{Role: role}}
	c.Command = leaf(string(role), help, func(cmd *cobra.Command) error {
		format := setting(cmd, "log-format")
		if c.LogJSON = format == "json"; !c.LogJSON && format != "" && format != "text" {
			return usagef("the log's format is text or json, not %q", format)
		}
		return withNetwork(cmd, func(network *transport.Network) error {
			host, _ := os.Hostname()
			c.network, c.Process.Name = network, cmp.Or(c.Process.Name, fmt.Sprint(role, "-", host))
			process := c.Process
			if c.asReader {
				process = node.Process{Role: role, Name: process.Name + "-reader", LogJSON: c.LogJSON}
			}
			err := process.Run(cmd.Context(), network, func(ctx context.Context) error { return run(ctx, c) })
			if _, misused := errors.AsType[usageError](err); err != nil && c.LogJSON && !misused {
				slog.Error("failed", "error", err)
				return cli.ErrShown
			}
			return err
		})
	})
	flags := c.Flags()
	flags.StringVar(&c.Process.Name, "name", "", "a name that no other node has (default: ROLE-HOSTNAME)")
	flags.StringVar(&c.Dir, "dir", "", "the node's directory")
	flags.StringVar(&c.LogFile, "log-file", "", "append the log to this file (default: standard error)")
	flags.String("log-format", "", "`text` or json (or $TIDEMARK_LOG_FORMAT; default: text)")
	choices(c.Command, "log-format", "text", "json")
	flags.StringVar(&c.DebugListen, "debug-listen", "", "serve /healthz, /metrics and /debug/pprof at this `HOST:PORT`")
	return c
}

// storing adds the flags of a role that keeps data and that other nodes call.
func (c *roleCommand) storing() *roleCommand {
	c.Flags().StringVar(&c.Listen, "listen", "", "the `HOST:PORT` to serve at")
	c.Flags().StringVar(&c.Advertise, "advertise", "", "the `HOST:PORT` at which others reach this node (default: --listen)")
	require(c.Command, "dir", "listen")
	return c
}

func controlNode() *cobra.Command {
	var config control.Config
	c := newRoleCommand(node.Control, `Keep the plan, hand out work and decide switches.

Run three, each with the same --peers and --control, or any number with the same --etcd.`, func(ctx context.Context, c *roleCommand) error {
		config.Name, config.Dir, config.Listen, config.Advertise = c.Process.Name, node.DataDir(c.Dir), c.Listen, c.Public()
		if config.SecretFile == "" && c.network.Secret() == nil {
			return usagef("a control node needs --credentials or --secret-file")
		}
		config.Control, config.Network, config.Open = controlAddresses(c.Command), c.network, connector.Opener(c.network)
		return control.Run(ctx, config)
	}).storing()
	flags := c.Flags()
	flags.StringVar(&config.PeerListen, "peer-listen", "", "the `HOST:PORT` at which the embedded etcd serves its peers")
	flags.StringSliceVar(&config.Peers, "peers", nil, "every control node's peer port, as `NAME=HOST:PORT,...`")
	flags.StringSliceVar(&config.Etcd, "etcd", nil, "the `endpoints` of an etcd cluster to use in place of the embedded one")
	flags.StringVar(&config.EtcdCredentials, "etcd-credentials", "", "a `folder` with ca.pem, cert.pem and key.pem for --etcd")
	flags.StringVar(&config.SecretFile, "secret-file", "", "the key that seals database URLs, the same on every control node; with --credentials, a former key, which opens what it sealed")
	c.MarkFlagsOneRequired("peers", "etcd")
	c.MarkFlagsMutuallyExclusive("peers", "etcd")
	c.MarkFlagsRequiredTogether("peers", "peer-listen")
	return c.Command
}

func workerNode() *cobra.Command {
	var slots uint16
	c := newRoleCommand(node.Worker, `Copy, replay and prove.

A worker keeps nothing. Start and stop any number at any time.`, func(ctx context.Context, c *roleCommand) error {
		caller, err := controlClient(c.Command, c.network)
		if err != nil {
			return err
		}
		return worker.Run(ctx, worker.Config{Name: c.Process.Name, Slots: int(slots), Control: caller, Open: connector.Opener(c.network)})
	})
	c.Flags().Uint16Var(&slots, "slots", 0, "how many ranges to copy or sweep at once (default: by the cores, up to 4, or 8 from PostgreSQL)")
	return c.Command
}

func gatewayNode() *cobra.Command {
	var source string
	c := newRoleCommand(node.Gateway, `Serve the application from whichever side is live.

A gateway keeps nothing. Start and stop any number at any time.`, func(ctx context.Context, c *roleCommand) error {
		caller, err := controlClient(c.Command, c.network)
		if err != nil {
			return err
		}
		listener, err := c.network.Listen(ctx, c.Listen)
		if err != nil {
			return err
		}
		return gateway.Run(ctx, gateway.Config{
			Name: c.Process.Name, Network: c.network, Listener: listener,
			Source: source, Control: caller, Open: connector.Opener(c.network),
		})
	})
	c.Flags().StringVar(&c.Listen, "listen", "", "the `HOST:PORT` to serve at")
	c.Flags().StringVar(&source, "source", "", "the `URL` of the built-in row store, which serves the tables outside a migration")
	return require(c.Command, "listen")
}
