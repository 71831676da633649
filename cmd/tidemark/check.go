package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/connector"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func checkCommand() *cobra.Command {
	command := fileVerb("check -f FILE", `List what stands in a migration's way, and estimate it.

Changes nothing. Each problem comes with its fix. ${NAME} in the file is taken
from this command's environment. With --control the cluster makes the check, as
it does at the start; without, this command connects to the databases itself.

On a terminal, a list that would not fit the screen is summed up, worst first.`, func(cmd *cobra.Command, path string) error {
		if len(controlAddresses(cmd)) == 0 {
			return withPlanner(cmd, func(p cli.Planner) error { return p.Check(cmd.Context(), path) })
		}
		return withSession(cmd, func(s cli.Session) error { return s.Check(cmd.Context(), path) })
	})
	command.Flags().Bool("all", false, "list every problem, on a terminal too")
	command.Flags().Bool("brief", false, "sum up a long list, in a pipe too")
	command.MarkFlagsMutuallyExclusive("all", "brief")
	return command
}

// detail reads check's flags, if the command has them.
func detail(cmd *cobra.Command) cli.Detail {
	for name, detail := range map[string]cli.Detail{"all": cli.All, "brief": cli.Brief} {
		if set, _ := cmd.Flags().GetBool(name); set {
			return detail
		}
	}
	return cli.ByOutput
}

func fileVerb(use, help string, do func(cmd *cobra.Command, path string) error) *cobra.Command {
	var path string
	command := leaf(use, help, func(cmd *cobra.Command) error { return do(cmd, path) })
	command.Args = func(_ *cobra.Command, args []string) error {
		if len(args) > 0 {
			return usagef("unexpected argument %q; give the migration file with -f", args[0])
		}
		return nil
	}
	command.Flags().StringVarP(&path, "file", "f", "", "the migration `file`")
	cobra.CheckErr(command.MarkFlagFilename("file", "yaml", "yml"))
	return require(command, "file")
}

func withPlanner(cmd *cobra.Command, use func(cli.Planner) error) error {
	return withNetwork(cmd, func(network *transport.Network) error {
		return use(cli.Planner{Output: output(cmd), Open: connector.Opener(network)})
	})
}
