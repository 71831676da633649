package main

import (
	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/cli"
)

func passwordsCommand() *cobra.Command {
	return fileVerb("passwords -f FILE", `Give the migration the new passwords of Tidemark's database users.

Takes them from the file's two URLs, which may differ from those of the start in
nothing else but tidemark_standbys, and tries them first. The rest of the file
has no effect. After finish or abort the gateways need them too.

Control nodes whose disks were put back also take the file of a later migration
that has other logins, and can then end that migration.`, func(cmd *cobra.Command, path string) error {
		file, err := cli.ReadFile(path)
		if err != nil {
			return err
		}
		return withSession(cmd, func(s cli.Session) error {
			return cli.Command(cmd.Context(), s, api.ChangePasswords, file, "The nodes now log in with the file's passwords.")
		})
	})
}
