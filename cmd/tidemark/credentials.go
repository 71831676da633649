package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/transport"
)

func credentialsCommand() *cobra.Command {
	var dir string
	var hosts []string
	var revoke bool
	command := leaf("credentials --dir DIR", `Make the credentials for a cluster on several machines.

Without credentials every node stays on loopback. This makes a folder for each of
nodes, operators, applications and monitors, to give to --credentials, and one for
the keys that sign them. Running it again renews the certificates.`, func(cmd *cobra.Command) error {
		if revoke {
			if err := transport.Revoke(dir); err != nil {
				return err
			}
			return output(cmd).Done("The folders have a new authority. Copy them out, restart each node and client, and have browsers trust the new ca.pem in place of the old.\nThey then refuse the certificates from before the last renewal.")
		}
		if err := transport.Issue(dir, hosts); err != nil {
			return err
		}
		return output(cmd).Done(fmt.Sprintf(`%[1]s/node         for every node
%[1]s/operator     for tidemark's commands
%[1]s/application  for the gateway's clients
%[1]s/monitor      for browsers and Prometheus; it can only look
%[1]s/authority    signs the others; keep it off the cluster`, dir))
	})
	command.Flags().StringVar(&dir, "dir", "", "where to write them")
	command.Flags().StringSliceVar(&hosts, "host", nil, "a name or IP address of a control node or a gateway; repeat for each")
	command.Flags().BoolVar(&revoke, "revoke", false, "replace the authority, which ends the certificates from before the last renewal")
	return require(command, "dir")
}
