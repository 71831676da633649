package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"net"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
	"github.com/tidemark/tidemark/internal/role/node"
)

func addGlobalFlags(root *cobra.Command) {
	flags := root.PersistentFlags()
	flags.String("control", "", "the control nodes, as `ADDR[,ADDR...]` (or $TIDEMARK_CONTROL)")
	flags.String("credentials", "", "a `folder` that tidemark credentials made (or $TIDEMARK_CREDENTIALS)")
	flags.String("token-file", "", "a `file` with the token of a cluster that has no credentials (or the token in $TIDEMARK_TOKEN)")
	flags.Bool("json", false, "print the result, or the failure, as JSON")
}

// setting returns a flag, or else its environment variable.
func setting(cmd *cobra.Command, name string) string {
	return cmp.Or(cmd.Flag(name).Value.String(), os.Getenv("TIDEMARK_"+strings.ToUpper(strings.ReplaceAll(name, "-", "_"))))
}

func output(cmd *cobra.Command) cli.Output {
	return cli.Output{Out: cmd.OutOrStdout(), Err: cmd.ErrOrStderr(), JSON: cmd.Flag("json").Value.String() == "true", Detail: detail(cmd)}
}

func withNetwork(cmd *cobra.Command, use func(*transport.Network) error) (err error) {
	token := os.Getenv(transport.TokenVariable)
	if path := cmd.Flag("token-file").Value.String(); path != "" {
		if token, err = transport.LoadToken(path); err != nil {
			return err
		}
	}
	network, err := node.Network(setting(cmd, "credentials"), token)
	if err != nil {
		return err
	}
	defer network.Close()
	return use(network)
}

func controlAddresses(cmd *cobra.Command) []string {
	return strings.Fields(strings.ReplaceAll(setting(cmd, "control"), ",", " "))
}

func controlClient(cmd *cobra.Command, network *transport.Network) (api.Caller, error) {
	addresses := controlAddresses(cmd)
	if len(addresses) == 0 {
		return nil, usagef("name the control nodes with --control or TIDEMARK_CONTROL; `tidemark up` starts some, and prints their address")
	}
	for _, address := range addresses {
		if _, _, err := net.SplitHostPort(address); err != nil || strings.Contains(address, "/") {
			return nil, usagef("a control node's address is HOST:PORT, not %q", address)
		}
		if err := network.CheckAddress(address); err != nil {
			return nil, err
		}
	}
	return api.NewClient(network, addresses), nil
}

// verb returns a command that takes no arguments and talks to the control
// plane. The first line of help is its summary.
func verb(use, help string, do func(context.Context, cli.Session) error) *cobra.Command {
	return leaf(use, help, func(cmd *cobra.Command) error {
		return withSession(cmd, func(s cli.Session) error { return do(cmd.Context(), s) })
	})
}

// withSession also puts the operator's name and words in the command's context.
func withSession(cmd *cobra.Command, use func(cli.Session) error) error {
	return withNetwork(cmd, func(network *transport.Network) error {
		control, err := controlClient(cmd, network)
		if err != nil {
			return err
		}
		cmd.SetContext(api.WithCommand(api.WithOperator(cmd.Context(), cli.Operator()), rand.Text()+" "+wordsOf(cmd)))
		return use(cli.Session{Output: output(cmd), Control: control})
	})
}

// wordsOf returns a command as the history has it, without the flags that every command takes.
func wordsOf(cmd *cobra.Command) string {
	words := append([]string{cmd.Name()}, cmd.Flags().Args()...)
	cmd.Flags().Visit(func(f *pflag.Flag) {
		if cmd.Root().PersistentFlags().Lookup(f.Name) == nil {
			words = append(words, strings.TrimSuffix("--"+f.Name+"="+f.Value.String(), "=true"))
		}
	})
	return strings.Join(words, " ")
}

// leaf returns a command that takes no arguments. The first line of help is its summary.
func leaf(use, help string, do func(*cobra.Command) error) *cobra.Command {
	summary, _, _ := strings.Cut(help, "\n")
	return &cobra.Command{
		Use: use, Short: strings.TrimSuffix(summary, "."), Long: help, Args: cobra.NoArgs, ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(cmd *cobra.Command, _ []string) error { return do(cmd) },
	}
}

func require(command *cobra.Command, flags ...string) *cobra.Command {
	for _, flag := range flags {
		cobra.CheckErr(command.MarkFlagRequired(flag))
	}
	return command
}

// completeFolders has the shell offer only folders to the flags that take one.
func completeFolders(command *cobra.Command) {
	for _, name := range []string{"dir", "credentials", "etcd-credentials"} {
		for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
			if flags.Lookup(name) != nil {
				cobra.CheckErr(cobra.MarkFlagDirname(flags, name))
			}
		}
	}
	for _, child := range command.Commands() {
		completeFolders(child)
	}
}

// choices has the shell offer these values for a flag.
func choices(command *cobra.Command, flag string, values ...string) {
	cobra.CheckErr(command.RegisterFlagCompletionFunc(flag, cobra.FixedCompletions(values, cobra.ShellCompDirectiveNoFileComp)))
}
