package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var update = flag.Bool("update", false, "write docs/commands.md")

const referenceHead = `# Commands

Exit codes: 0 done, 1 refused or failed (drift included), 2 wrong usage. ` + "`tidemark --version`" + ` prints the version, and
` + "`tidemark completion SHELL`" + ` a completion script. Every command takes:
`

var asText = strings.NewReplacer("|", `\|`, "$", `\$`, "<", "&lt;", "*", `\*`)

func flagTable(flags *pflag.FlagSet) (table string) {
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Hidden {
			return
		}
		value, usage := pflag.UnquoteUsage(f)
		name := strings.TrimSpace("--" + f.Name + " " + value)
		if f.Shorthand != "" {
			name = "-" + f.Shorthand + ", " + name
		}
		if !slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
			usage += " (default: " + f.DefValue + ")"
		}
		if f.Annotations[cobra.BashCompOneRequiredFlag] != nil {
			usage += " (required)"
		}
		table += fmt.Sprintf("| `%s` | %s |\n", name, asText.Replace(usage))
	})
	if table == "" {
		return ""
	}
	return "\n| Flag | Meaning |\n|---|---|\n" + table
}

func reference(command *cobra.Command) (text string) {
	if command.Runnable() && !command.HasSubCommands() {
		command.DisableFlagsInUseLine = true
		text = fmt.Sprintf("\n## %s\n\n`%s`\n\n%s\n", strings.TrimPrefix(command.CommandPath(), "tidemark "), command.UseLine(), asText.Replace(command.Long))
		text += flagTable(command.LocalFlags())
	}
	for _, child := range command.Commands() {
		if child.Name() == "bench" || child.Name() == "load" {
			text += fmt.Sprintf("\n## %s\n\n%s. See [performance](performance.md#measuring-your-own), and `--help` for the flags.\n", child.Name(), child.Short)
		} else {
			text += reference(child)
		}
	}
	return text
}

func TestReferenceIsTheRealHelp(t *testing.T) {
	const path = "../../docs/commands.md"
	root := rootCommand()
	want := referenceHead + flagTable(root.PersistentFlags()) + reference(root)
	if *update {
		must(t, os.WriteFile(path, []byte(want), 0o644))
	}
	if got, err := os.ReadFile(path); err != nil || string(got) != want {
		t.Fatalf("docs/commands.md is out of date (%v); run: go test ./cmd/tidemark -run Reference -update", err)
	}
}

var (
	commandInDocs = regexp.MustCompile("(?m)(?:^|`)tidemark ((?:\\\\\n|[^`#|>\n])+)")
	flagInDocs    = regexp.MustCompile(`(?:^|\s)--([a-z-]+)`)
)

// unknownIn returns what does not exist of a command line.
func unknownIn(line string) (unknown []string) {
	command, rest, _ := rootCommand().Find(strings.Fields(line))
	if command.HasSubCommands() && len(rest) > 0 && !slices.Contains([]string{"completion", "--version"}, rest[0]) {
		return rest[:1]
	}
	for _, match := range flagInDocs.FindAllStringSubmatch(line, -1) {
		if command.Flag(match[1]) == nil && match[1] != "version" && match[1] != "help" {
			unknown = append(unknown, match[1])
		}
	}
	return unknown
}

func TestDocsUseRealCommandsAndFlags(t *testing.T) {
	if len(unknownIn("cutover --force")) == 0 || len(unknownIn("node janitor")) == 0 {
		t.Fatal("the check passes what does not exist")
	}
	pages, err := filepath.Glob("../../docs/*.md")
	must(t, err)
	for _, page := range append(pages, "../../README.md") {
		text, err := os.ReadFile(page)
		must(t, err)
		for _, match := range commandInDocs.FindAllStringSubmatch(string(text), -1) {
			if unknown := unknownIn(match[1]); unknown != nil {
				t.Errorf("%s: tidemark %s: there is no %v", page, match[1], unknown)
			}
		}
	}
}
