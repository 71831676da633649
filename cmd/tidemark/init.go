package main

import (
	"io"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func initCommand() *cobra.Command {
	var seed spec.File
	var quiet bool
	command := leaf("init --source URL --target URL", `Print a starting migration file, from the source's schema.

It leaves out the tables of the usual schema tools, and asks about any other that
looks like one. It lists under accept_lost what the application takes over, such
as foreign keys and triggers.

Needs no cluster, and changes nothing. Write a password as ${NAME}, in single
quotes, to keep it off the command line. No password is written to the file.`, func(cmd *cobra.Command) error {
		seed.Target.AppUsers = seed.Source.AppUsers
		var answers io.Reader
		if !quiet && term.IsTerminal(int(os.Stdin.Fd())) && term.IsTerminal(int(os.Stderr.Fd())) {
			answers = os.Stdin
		}
		return withPlanner(cmd, func(p cli.Planner) error { return p.Init(cmd.Context(), seed, answers) })
	})
	command.Example = `  tidemark init --app-user payments \
    --source 'postgres://tidemark:${PG_PASSWORD}@db1/ledger' \
    --target 'mongodb://tidemark:${MONGO_PASSWORD}@db2/ledger' > migration.yaml`
	flags := command.Flags()
	flags.StringVar(&seed.Name, "name", "migration", "the migration's name")
	flags.StringVar(&seed.Source.URL, "source", "", "the `URL` of the database to move, such as postgres://USER@HOST/DB")
	flags.StringVar(&seed.Target.URL, "target", "", "the `URL` to move it to, such as mongodb://USER@HOST/DB")
	flags.StringArrayVar(&seed.Source.AppUsers, "app-user", nil, "a `user` that the application connects to both databases as; repeat for each")
	flags.BoolVar(&quiet, "no-questions", false, "on a terminal too, write the questions into the file and wait for no answer")
	return require(command, "source", "target")
}
