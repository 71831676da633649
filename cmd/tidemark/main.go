// Tidemark moves a live dataset from a row store to a sharded document store,
// proves the copies equal, switches traffic, and can switch back.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/role/cli"
)

// The exit codes.
const (
	exitDone   = 0
	exitFailed = 1
	exitUsage  = 2
	// exitForeign is verify's, for equal sides with foreign writes on record.
	exitForeign = 3
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := group("tidemark", "Move a live dataset to a sharded document store, with proof and a way back")
	root.Long = root.Short + `.

To see it work:  tidemark demo
To migrate:      init, check, up, start, wait, cutover, then finish or rollback

Exit codes: 0 done, 1 refused or failed (drift included), 2 wrong usage,
3 from verify if the sides are equal and foreign writes await dismissal.`
	root.Version = version()
	root.SilenceErrors, root.SilenceUsage = true, true
	addGlobalFlags(root)
	addSection(root, "Try it:", demoCommand(), benchCommand(), loadCommand())
	addSection(root, "Plan a migration:", initCommand(), sampleCommand(), modelsCommand(), checkCommand(), rehearseCommand())
	addSection(root, "Run a migration:",
		startCommand(), statusCommand(), waitCommand(), verifyCommand(), signatureCommand(), repairCommand(), keptCommand(), strandedCommand(), setAsideCommand(), dismissCommand(),
		cutoverCommand(), rollbackCommand(), finishCommand(), abortCommand(),
		pauseCommand(), resumeCommand(), throttleCommand(), recopyCommand(), waiveCommand(), leaveCommand(), allowCommand(), acceptLossCommand(), passwordsCommand(), historyCommand())
	addSection(root, "Run a cluster:",
		upCommand(), downCommand(), nodeCommand(), credentialsCommand(), engineCommand())
	completeFolders(root)
	return root
}

func addSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// group returns a command that only holds others.
func group(use, short string, commands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ArbitraryArgs, SuggestionsMinimumDistance: 2, RunE: func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 {
			return usagef("unknown command %q for %q%s", args[0], cmd.CommandPath(), suggestion(cmd, args[0]))
		}
		fmt.Fprint(cmd.ErrOrStderr(), cmd.UsageString(), "\n")
		return usagef("name a command")
	}}
	command.AddCommand(commands...)
	return command
}

func suggestion(group *cobra.Command, typed string) string {
	if names := group.SuggestionsFor(typed); len(names) > 0 {
		return "; did you mean " + strings.Join(names, " or ") + "?"
	}
	return ""
}

// release is set by the linker in a release build.
var release string

func version() string {
	if info, ok := debug.ReadBuildInfo(); ok && release == "" {
		return info.Main.Version
	}
	return release
}

// usageError is a mistake in the command line that a verb itself has found.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := rootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Cobra checks the command line before it runs a verb.
	parsed := false
	onRun(root, func() { parsed = true })
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	out := output(command)
	out.JSON = out.JSON || !parsed && slices.Contains(args, "--json")
	if _, misused := errors.AsType[usageError](err); misused || !parsed {
		out.Fail(fmt.Errorf("%w\nSee: %s --help", err, command.CommandPath()))
		return exitUsage
	}
	if out.Fail(err); errors.Is(err, cli.ErrForeignWrites) {
		return exitForeign
	}
	return exitFailed
}

// onRun has notice called before any verb runs.
func onRun(command *cobra.Command, notice func()) {
	if verb := command.RunE; verb != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			notice()
			return verb(cmd, args)
		}
	}
	for _, child := range command.Commands() {
		onRun(child, notice)
	}
}
