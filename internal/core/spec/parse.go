package spec

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

const (
	maxFileBytes = 4 << 20
	maxNameBytes = 128
)

// LineError is one fault in a migration file. It holds no password.
type LineError struct {
	Line int
	Text string
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Text) }

// Parse reads a migration file, and expands ${NAME} in its values. The error
// joins a *LineError for every fault, in order; broken YAML has only its first.
// Whether the mapping suits the tables is for mapping.Apply to say.
func Parse(data []byte, lookupEnv func(string) (string, bool)) (*File, error) {
	root, err := parseYAML(data)
	if err != nil {
		return nil, err
	}
	r := reader{lookupEnv: lookupEnv}
	file := r.file(root)
	if len(r.faults) == 0 {
		return file, nil
	} else if fault := noBreakSpace.in(data); fault != nil { // YAML takes one that indents as part of a name.
		return nil, fault
	}
	slices.SortStableFunc(r.faults, func(a, b *LineError) int { return cmp.Compare(a.Line, b.Line) })
	var all []error
	for _, fault := range r.faults {
		all = append(all, fault)
	}
	return nil, errors.Join(all...)
}

func parseYAML(data []byte) (*yaml.Node, error) {
	if len(data) > maxFileBytes {
		return nil, &LineError{1, fmt.Sprintf("the file is larger than %d MiB", maxFileBytes>>20)}
	}
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(data)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, &LineError{1, "the file is empty; it needs name, source and target"}
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, syntaxError(data, err)
		case isNull(document.Content[0]):
		case root != nil:
			return nil, &LineError{document.Line, "a second YAML document starts here; a file describes one migration"}
		default:
			root = document.Content[0]
		}
	}
}

var (
	yamlError     = regexp.MustCompile(`(?s)^(?:yaml: )?(?:line (\d+): )?(.*)$`)
	unknownAnchor = regexp.MustCompile(`unknown anchor '(.*)'`)

	noBreakSpace = likelyCause{regexp.MustCompile(`(?m)^ *-?\x{A0}|^[^#\n]*:\x{A0}`), "the line has a no-break space; replace it with a plain one"}
	// likelyCauses are looked for only in a file that does not parse.
	likelyCauses = []likelyCause{
		{regexp.MustCompile(`(?m)^ *\t[ \t]*[^#\s]`), "the line is indented with a tab; YAML takes only spaces"},
		noBreakSpace,
		{regexp.MustCompile(`(?m)(^|[{,]) *\* *:`), `the name * needs quotes: write "*"`},
		{regexp.MustCompile("(?m)^```"), "the line is a Markdown code fence; remove it"},
		{regexp.MustCompile(`(?m)^[^#"'\n]*[^$#"'\n][\[{][^#"'\n]*\$\{`), "within { } or [ ], a value with ${NAME} needs quotes"},
	}
)

type likelyCause struct {
	pattern *regexp.Regexp
	text    string
}

// in returns the first line that shows the cause, if any does.
func (c likelyCause) in(data []byte) *LineError {
	if at := c.pattern.FindIndex(data); at != nil {
		return &LineError{1 + bytes.Count(data[:at[0]], []byte{'\n'}), c.text}
	}
	return nil
}

// syntaxError rewords the library's error, which misleads for the commonest mistakes.
func syntaxError(data []byte, err error) *LineError {
	lineAt := func(offset int) int { return 1 + bytes.Count(data[:offset], []byte{'\n'}) }
	match := yamlError.FindStringSubmatch(err.Error())
	if strings.Contains(match[2], "UTF-8") {
		return &LineError{lineAt(max(bytes.IndexRune(data, utf8.RuneError), 0)), "the text is not UTF-8; save the file as UTF-8"}
	}
	for _, cause := range likelyCauses {
		if fault := cause.in(data); fault != nil {
			return fault
		}
	}
	if anchor := unknownAnchor.FindStringSubmatch(match[2]); anchor != nil {
		return &LineError{lineAt(max(bytes.Index(data, []byte("*"+anchor[1])), 0)), "a value starts with * but names no anchor; quote it"}
	}
	line, _ := strconv.Atoi(match[1]) // the library leaves out line 1
	return &LineError{max(line, 1), "invalid YAML here or just below: " + match[2]}
}

func (r *reader) file(root *yaml.Node) *File {
	var f File
	var excluded *yaml.Node
	r.fields(root, "the file", handlers{
		"name":             func(n *yaml.Node) { f.Name = r.name(n) },
		"source":           func(n *yaml.Node) { f.Source = r.endpoint(n, "source") },
		"target":           func(n *yaml.Node) { f.Target = r.endpoint(n, "target") },
		"tables":           func(n *yaml.Node) { f.Tables = r.filledList(n, "tables", "leave it out to migrate every table") },
		"mapping":          func(n *yaml.Node) { f.Mapping = r.rules(n) },
		"exclude_tables":   func(n *yaml.Node) { f.ExcludeTables, excluded = r.list(n, "exclude_tables"), n },
		"accept_lost":      func(n *yaml.Node) { f.AcceptLost = r.list(n, "accept_lost") },
		"sums":             func(n *yaml.Node) { f.Sums = r.sums(n) },
		"max_rate":         func(n *yaml.Node) { f.MaxBytesPerSecond = r.size(n, "max_rate", "/s") },
		"max_slowdown":     func(n *yaml.Node) { f.MaxSlowdownPercent = r.slowdown(n) },
		"finish_within":    func(n *yaml.Node) { f.FinishWithin = r.finishWithin(n) },
		"compare_reads":    func(n *yaml.Node) { f.CompareReadsPercent = r.share(n, "compare_reads") },
		"max_retained_log": func(n *yaml.Node) { f.MaxRetainedLogBytes = r.size(n, "max_retained_log", "") },
		"max_mismatches":   func(n *yaml.Node) { f.MaxMismatches = r.count(n, "max_mismatches") },
	}, "name", "source", "target")
	if i := slices.IndexFunc(f.Tables, func(entry string) bool { return !IsPattern(entry) && f.Excludes(entry) }); i >= 0 {
		r.fail(excluded, "exclude_tables leaves out the table that item %d of tables names; remove one of the two", i+1)
	}
	return &f
}

func (r *reader) name(n *yaml.Node) string {
	name := r.text(n, "name")
	if len(name) > maxNameBytes || strings.ContainsFunc(name, unicode.IsControl) {
		r.fail(n, "name must be one line of at most %d bytes", maxNameBytes)
	}
	return name
}

func (r *reader) sums(n *yaml.Node) map[string][]string {
	sums := map[string][]string{}
	for table, columns := range r.entries(n, "sums") {
		sums[table.Value] = r.filledList(columns, "sums."+Redact(table.Value), "every table is counted without it")
	}
	return sums
}

func (r *reader) share(n *yaml.Node, name string) float64 {
	number, marked := strings.CutSuffix(r.text(n, name), "%")
	percent, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	if err == nil && marked && percent >= 0 && percent <= 100 {
		return percent
	}
	r.fail(n, "%s is a percentage from 0%% to 100%%, such as 1%%", name)
	return 0
}

func (r *reader) slowdown(n *yaml.Node) *int {
	text := r.text(n, "max_slowdown")
	percent, err := ParseSlowdown(text)
	if err != nil && text != "" {
		r.fail(n, "max_slowdown: %v", err)
	}
	return &percent
}

func (r *reader) finishWithin(n *yaml.Node) time.Duration {
	text := r.text(n, "finish_within")
	within, err := ParseFinishWithin(text)
	if err != nil && text != "" {
		r.fail(n, "finish_within: %v", err)
	}
	return within
}

var urlStart = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9+.-]*://`)

func (r *reader) endpoint(n *yaml.Node, role string) (e Endpoint) {
	var readers *yaml.Node
	r.fields(n, role, handlers{
		"url": func(n *yaml.Node) {
			e.URL = r.expanded(n, role+".url", escapeForURL)
			if e.URL != "" && (!urlStart.MatchString(e.URL) || strings.ContainsFunc(e.URL, unicode.IsControl)) {
				r.fail(n, "%s.url must be one line that starts with a scheme, such as postgres:// or mongodb://", role)
			}
		},
		"app_users":   func(n *yaml.Node) { e.AppUsers = r.list(n, role+".app_users") },
		"readers":     func(n *yaml.Node) { e.Readers, readers = r.list(n, role+".readers"), n },
		"collections": func(n *yaml.Node) { e.Collections = r.collections(n, role) },
		"max_unspooled": func(n *yaml.Node) {
			// An idle migration moves its cut only every 4 s.
			e.MaxUnspooled, _ = time.ParseDuration(r.text(n, role+".max_unspooled"))
			if role != "target" {
				r.fail(n, "only the target takes max_unspooled")
			} else if e.MaxUnspooled < 5*time.Second {
				r.fail(n, "target.max_unspooled is a time of at least 5s, such as 10s or 1m")
			}
		},
		"fence": func(n *yaml.Node) {
			kind := r.text(n, role+".fence")
			if e.GatewayFence = kind == "gateway"; role != "target" {
				r.fail(n, "only the target's fence can be chosen")
			} else if !e.GatewayFence && kind != "roles" {
				r.fail(n, "target.fence must be roles or gateway")
			}
		},
	}, "url")
	if e.Collections != nil && e.BuiltIn() {
		r.fail(n, "%s.collections is for MongoDB, since a built-in engine has only the migration's tables; remove it", role)
	}
	if e.Readers != nil && e.BuiltIn() {
		r.fail(readers, "%s.readers cannot be obeyed, since a built-in engine has no users; remove it, and read that side with `tidemark engine dump`", role)
	}
	if slices.ContainsFunc(e.Readers, func(user string) bool { return slices.Contains(e.AppUsers, user) }) {
		r.fail(readers, "%s.readers names one of app_users, who would then read stale data from a side that is not live", role)
	}
	return e
}

func (r *reader) rules(n *yaml.Node) (rules mapping.Rules) {
	sections := map[string]*yaml.Node{}
	for key, value := range r.entries(n, "mapping") {
		sections[key.Value] = value
	}
	if len(sections) == 0 {
		return nil
	}
	rules = mapping.Rules{}
	if section := sections[mapping.AllTables]; section != nil {
		shared := r.tableRule(section, `mapping."*"`, mapping.TableRule{})
		if rules[mapping.AllTables] = shared; shared.Collection != "" || shared.Embed != nil || shared.Indexes != nil {
			r.fail(section, `mapping."*" is for every table, so it takes no collection and no embed, nor indexes; give those under a table's name`)
		}
		delete(sections, mapping.AllTables)
	}
	for _, name := range slices.Sorted(maps.Keys(sections)) {
		rules[name] = r.tableRule(sections[name], "mapping."+Redact(name), rules[mapping.AllTables].Switches())
	}
	return rules
}

// tableRule returns a rule with the settings of a section in place of its own.
func (r *reader) tableRule(n *yaml.Node, path string, rule mapping.TableRule) mapping.TableRule {
	r.fields(n, path, handlers{
		"collection": func(n *yaml.Node) { rule.Collection = r.text(n, path+".collection") },
		"shard_key": func(n *yaml.Node) {
			rule.ShardKey = r.filledList(n, path+".shard_key", "leave it out for the default")
		},
		"embed":         func(n *yaml.Node) { rule.Embed = r.embedRule(n, path+".embed") },
		"claims":        func(n *yaml.Node) { rule.Claims = r.flag(n, path+".claims") },
		"omit_nulls":    func(n *yaml.Node) { rule.OmitNulls = r.flag(n, path+".omit_nulls") },
		"key_fields":    func(n *yaml.Node) { rule.KeyFields = r.flag(n, path+".key_fields") },
		"ignore_fields": func(n *yaml.Node) { rule.IgnoreFields = append([]string{}, r.list(n, path+".ignore_fields")...) },
		"indexes":       func(n *yaml.Node) { rule.Indexes = r.indexRules(n, path+".indexes") },
		"every_version": func(n *yaml.Node) { rule.EveryVersion = r.flag(n, path+".every_version") },
		"columns": func(n *yaml.Node) {
			rule.Columns = map[string]mapping.ColumnRule{}
			for key, value := range r.entries(n, path+".columns") {
				rule.Columns[key.Value] = r.columnRule(value, path+".columns."+Redact(key.Value))
			}
		},
	})
	return rule
}

func (r *reader) columnRule(n *yaml.Node, path string) (rule mapping.ColumnRule) {
	r.fields(n, path, handlers{
		"field":   func(n *yaml.Node) { rule.Field = r.text(n, path+".field") },
		"exclude": func(n *yaml.Node) { rule.Exclude = r.flag(n, path+".exclude") },
		"as":      func(n *yaml.Node) { rule.As = r.text(n, path+".as") },
	})
	return rule
}
