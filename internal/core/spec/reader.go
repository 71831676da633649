package spec

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// reader takes values from YAML nodes, and notes each fault and goes on. Its
// messages quote no value, since any of them may be a misplaced password.
type reader struct {
	lookupEnv func(string) (string, bool)
	faults    []*LineError
}

// handlers has a function for each field that a section may have.
type handlers map[string]func(*yaml.Node)

func (r *reader) fail(n *yaml.Node, format string, args ...any) {
	r.faults = append(r.faults, &LineError{n.Line, fmt.Sprintf(format, args...)})
}

func resolve(n *yaml.Node) *yaml.Node { return cmp.Or(n.Alias, n) }

func isNull(n *yaml.Node) bool { return n.Kind == yaml.ScalarNode && n.ShortTag() == "!!null" }

// plainName leaves the length to its caller: with a count, compiling it would take a quarter of every command's start.
var plainName = regexp.MustCompile(`^[\pL_<][\pL\pN_ .<-]*$`)

const longestPlainName = 64

// showKey quotes a key, unless it may be a piece of a URL that YAML cut at a comma.
func showKey(key, value *yaml.Node) string {
	if !plainName.MatchString(key.Value) || utf8.RuneCountInString(key.Value) > longestPlainName || isNull(value) {
		return "at column " + strconv.Itoa(key.Column)
	}
	return strconv.Quote(key.Value)
}

// entries yields a section's keys and values, each key once. A null section is empty.
func (r *reader) entries(n *yaml.Node, path string) iter.Seq2[*yaml.Node, *yaml.Node] {
	return func(yield func(key, value *yaml.Node) bool) {
		if n.Kind != yaml.MappingNode {
			if !isNull(n) {
				r.fail(n, "%s must hold fields, each a name, a colon, a space and a value", path)
			}
			return
		}
		lines := map[string]int{}
		for entry := range slices.Chunk(n.Content, 2) {
			key, value := resolve(entry[0]), resolve(entry[1])
			if line, seen := lines[key.Value]; seen {
				r.fail(key, "the field %s of %s repeats line %d", showKey(key, value), path, line)
				continue
			}
			lines[key.Value] = key.Line
			if key.Kind != yaml.ScalarNode {
				r.fail(key, "a field of %s has a name that is not text", path)
			} else if !yield(key, value) {
				return
			}
		}
	}
}

func (r *reader) fields(n *yaml.Node, path string, known handlers, required ...string) {
	for key, value := range r.entries(n, path) {
		if handle, ok := known[key.Value]; ok {
			r.refuseRunOn(value, path, known)
			handle(value)
		} else {
			r.fail(key, "unknown field %s in %s, which takes %s",
				showKey(key, value), path, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		required = slices.DeleteFunc(required, func(name string) bool { return name == key.Value })
	}
	if n.Kind == yaml.MappingNode || isNull(n) {
		for _, name := range required {
			r.fail(n, "%s needs the field %s", path, name)
		}
	}
}

// refuseRunOn fails for a value that has swallowed the next field, as YAML reads {a: x b:y}.
func (r *reader) refuseRunOn(value *yaml.Node, path string, known handlers) {
	for _, name := range slices.Sorted(maps.Keys(known)) {
		if value.Style == 0 && strings.Contains(value.Value, " "+name+":") {
			r.fail(value, "%s lacks a comma before the field %s, and a blank after its colon; if that is part of the value, put it in quotes", path, name)
		}
	}
}

// text returns a scalar as written, whatever YAML would take it for, or "" after a fault.
func (r *reader) text(n *yaml.Node, path string) string {
	return r.expanded(n, path, func(_, value, _ string) string { return value })
}

func (r *reader) list(n *yaml.Node, path string) (items []string) {
	if n.Kind != yaml.SequenceNode {
		if !isNull(n) {
			r.fail(n, "%s must be a list, such as [a, b]", path)
		}
		return nil
	}
	for i, node := range n.Content {
		item := r.text(resolve(node), fmt.Sprintf("item %d of %s", i+1, path))
		if first := slices.Index(items, item); first >= 0 && item != "" {
			r.fail(node, "item %d of %s repeats item %d", i+1, path, first+1)
		}
		items = append(items, item)
	}
	return items
}

func (r *reader) filledList(n *yaml.Node, path, advice string) []string {
	if isNull(n) || n.Kind == yaml.SequenceNode && len(n.Content) == 0 {
		r.fail(n, "%s is empty; %s", path, advice)
	}
	return r.list(n, path)
}

func (r *reader) flag(n *yaml.Node, path string) bool {
	text := strings.ToLower(r.text(n, path))
	if text != "" && text != "true" && text != "false" {
		r.fail(n, "%s must be true or false", path)
	}
	return text == "true"
}

func (r *reader) count(n *yaml.Node, path string) int64 {
	text := r.text(n, path)
	count, err := strconv.ParseInt(text, 10, 32)
	if text != "" && (err != nil || count < 1) {
		r.fail(n, "%s must be a whole number from 1 to %d", path, math.MaxInt32)
	}
	return count
}

func (r *reader) size(n *yaml.Node, path, optionalSuffix string) int64 {
	text := r.text(n, path)
	if text == "" {
		return 0
	}
	size, err := ParseSize(strings.TrimSuffix(text, optionalSuffix))
	if err != nil {
		r.fail(n, "%s: %v", path, err)
	}
	return size
}
