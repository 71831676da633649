package spec

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

const starterHead = `# A Tidemark migration. "tidemark check -f FILE" tests it and changes nothing.
# ${NAME} in a value is replaced by that environment variable.
name: %s

# app_users are the database users that the application connects as. Tidemark
# fences them off the side that is not live. The built-in engines need none.
source:
  url: %s
  app_users: [%s]
target:
  url: %s
  app_users: [%s]

# A cap on the bytes a second that the copy and the proof read.
# max_rate: 200MB
`

// Starter returns a commented migration file with the name and the endpoints of
// seed, for these tables, which leaves out the tools' tables and accepts the takeovers. A password that is not a ${NAME} already is replaced by
// ${SOURCE_PASSWORD} or ${TARGET_PASSWORD}.
func Starter(seed File, tables []*record.Table, tools []ToolTable, takeovers []record.Takeover, proposals ...Proposal) []byte {
	file := fmt.Appendf(nil, starterHead, quoteValue(seed.Name),
		starterURL(seed.Source.URL, "${SOURCE_PASSWORD}"), quoteList(seed.Source.AppUsers),
		starterURL(seed.Target.URL, "${TARGET_PASSWORD}"), quoteList(seed.Target.AppUsers))
	if len(tools) > 0 {
		file = append(file, "\n# These stay open on the source, where their tools go on changing the schema.\nexclude_tables:\n"...)
	}
	for _, t := range tools {
		if t.Tool == "" {
			file = fmt.Appendf(file, "  # - %s  # Is this a deploy tool's record? If so, uncomment it.\n", quoteValue(t.Entry))
		} else {
			file = fmt.Appendf(file, "  - %s  # %s\n", quoteValue(t.Entry), t.Tool)
		}
	}
	if file = appendTakeovers(file, takeovers); len(tables) == 0 {
		return file
	}
	file = appendProposals(file, proposals, len(takeovers) > 0)
	file = append(file, "\n# Every table is migrated, new ones too, unless you list some.\n# tables:\n"...)
	for _, t := range tables {
		file = fmt.Appendf(file, "#   - %s\n", quoteValue(t.Name))
	}
	file = append(file, "\n# This is the default mapping. Uncomment and edit what should differ. A table with no\n# shard_key gets one under which its uniqueness rules hold, or stays on one shard.\n# mapping:\n"...)
	mapped, _ := mapping.Apply(tables, nil) // check reports the problems
	for _, t := range mapped {
		if len(file) > maxFileBytes/2 {
			return append(file, "# The other tables are mapped in the same way. To list them would make the file too large.\n"...)
		}
		file = appendTableRule(file, t)
	}
	return file
}

// appendTakeovers gives each a line, under its kind's duty.
func appendTakeovers(file []byte, takeovers []record.Takeover) []byte {
	if len(takeovers) > 0 {
		file = append(file, "\n# From the cutover on, the application takes these over from the source. Read them\n# before you start: each line says that it will.\naccept_lost:\n"...)
	}
	written := map[string]bool{}
	for _, duty := range record.Duties {
		heading := fmt.Sprintf("  # For each %s, the application has to %s:\n  # %s.\n", duty.Kind, duty.Task, duty.Harm)
		for _, t := range takeovers {
			if t.Kind == duty.Kind && !written[t.Name] {
				file = fmt.Appendf(file, "%s  - %s  # %s\n", heading, quoteValue(t.Name), strings.TrimSuffix(string(t.Kind)+" of "+quote(t.Table), ` of ""`))
				heading, written[t.Name] = "", true
			}
		}
	}
	return file
}

var wholeReference = regexp.MustCompile(`^\$\{[A-Za-z_]\w*\}$`)

// upToOptions matches the start of a URL whose hosts and database are well formed, so that a later @ may be an option's.
var upToOptions = regexp.MustCompile(`^[\w+]+://([^/]*@)?(([^/?@:]*|\[[^/?@]*\])(:(\d+|\$\{\w+\}))?,?)+(/[^/?@]*)?\?\w+[=&]`)

// hostAfterAt matches an @ that a host and its port or database may follow.
var hostAfterAt = regexp.MustCompile(`@[^&]*[:/]`)

func starterURL(url, variable string) string {
	loginWithin := len(upToOptions.FindString(url))
	if loginWithin == 0 || hostAfterAt.MatchString(url[loginWithin:]) {
		loginWithin = len(url)
	}
	return strconv.Quote(redact(url, loginWithin, func(secret string) string { return cmp.Or(wholeReference.FindString(secret), variable) }))
}

// AcceptLostLine returns the line of a migration file that accepts the loss of these rules.
func AcceptLostLine(names []string) string { return "accept_lost: [" + quoteList(names) + "]" }

func quoteList(names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = quoteValue(name)
	}
	return strings.Join(quoted, ", ")
}

func appendTableRule(file []byte, t *record.Table) []byte {
	file = fmt.Appendf(file, "#   %s:\n#     collection: %s\n#     every_version: false\n#     columns:\n",
		quote(t.Name), quoteValue(t.Collection))
	for i, c := range t.Columns {
		rule, note := "", strings.Join(strings.Fields(cmp.Or(c.Native, string(c.Type))), " ")
		if slices.Contains(t.Key, i) {
			note += ", in _id"
		} else {
			rule = "field: " + quoteValue(c.Field[0])
		}
		if others := mapping.Representations(&c, slices.Contains(t.Key, i)); len(others) > 0 {
			note += "; as: " + strings.Join(others, " or ")
		}
		file = fmt.Appendf(file, "#       %s: {%s}  # %s\n", quote(c.Name), rule, note)
	}
	return file
}

var needsNoQuotes = regexp.MustCompile(`^[A-Za-z_][\w.]*$`)

// quote writes a name as a YAML scalar. Go's escapes are a subset of YAML's.
func quote(name string) string {
	if needsNoQuotes.MatchString(name) && !strings.EqualFold(name, "null") {
		return name
	}
	return strconv.Quote(name)
}

// quoteValue is quote for a place where variables are expanded.
func quoteValue(name string) string { return quote(strings.ReplaceAll(name, "${", "$${")) }
