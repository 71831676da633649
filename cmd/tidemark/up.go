package main

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/role/local"
)

func upCommand() *cobra.Command {
	options := local.Options{Shape: local.DefaultShape()}
	var detach bool
	command := leaf("up --dir DIR", `Start a cluster on this machine, one process a node.

Writes DIR/cluster.json, which has the addresses and the command of each node. If
DIR has a cluster, it resumes with the same options and ports. Without --detach, up
stays until it is interrupted, and then stops the nodes. It restarts none.

--credentials takes the operator's folder, and the nodes get the one beside it.
Without it, each up makes a new token, which commands and applications need as $TIDEMARK_TOKEN.`, func(cmd *cobra.Command) error {
		options.Credentials = setting(cmd, "credentials")
		options.Complete(cmd.Flags().Changed)
		if err := options.Shape.Validate(); err != nil {
			return usageError{err}
		}
		cluster, err := local.Up(cmd.Context(), options)
		if err != nil {
			return err
		}
		for _, what := range cluster.NotServed {
			cmd.PrintErrf("warning: not served: %s\n", what)
		}
		if err = output(cmd).Print(cluster, clusterText(cluster, options.Dir)); detach {
			return err
		}
		<-cmd.Context().Done()
		return errors.Join(err, cluster.Down())
	})
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.Dir, "dir", "", "the cluster's directory")
	for _, s := range options.Shape.Settings() {
		flags.IntVar(s.Value, s.Flag, *s.Value, s.Help)
	}
	flags.BoolVar(&options.AllowTamper, "allow-tamper", false, "let the engines accept tidemark engine tamper")
	flags.BoolVar(&detach, "detach", false, "return once the cluster serves")
	return require(command, "dir")
}

func clusterText(c *local.Cluster, dir string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d nodes are serving. Stop them with: tidemark down --dir %s\n\n", len(c.Nodes), shellWord(dir))
	page := (&url.URL{Scheme: "http", User: url.UserPassword("tidemark", transport.PagePassword(c.Token)), Host: c.Control[0]}).String()
	exports := "\nexport TIDEMARK_CONTROL=" + strings.Join(c.Control, ",")
	if c.Credentials != "" {
		page = "https://" + c.Control[0]
		exports += "\nexport TIDEMARK_CREDENTIALS=" + shellWord(c.Credentials)
	} else {
		exports += " TIDEMARK_TOKEN=" + shellWord(c.Token)
	}
	for _, line := range [][2]string{{"Page", page}, {"Gateways", strings.Join(c.Gateways, " ")}, {"Source", c.Source}, {"Target", c.Target}} {
		if line[1] != "" {
			fmt.Fprintf(&text, "%-9s %s\n", line[0], line[1])
		}
	}
	return text.String() + exports
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// shellWord quotes a path, if it needs that, for a command that is printed to be pasted.
func shellWord(path string) string {
	if plainWord.MatchString(path) {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
