package mapping

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"
)

// ReservedPrefix starts the names that connectors use for their own fields and
// collections. No mapped name starts with it.
const ReservedPrefix = "_tidemark"

const (
	idField = "_id"
	// microsSuffix names the companion of a timestamp's field.
	microsSuffix = "__us"
	// exactSuffix names the companion of a key column that _id holds normalised.
	exactSuffix = "__exact"

	// maxCollectionBytes leaves room for a 63-byte database name and a dot in a
	// sharded collection's 235-byte namespace.
	maxCollectionBytes = 171
	maxPathDepth       = 16
)

// These match what is percent-encoded in a default name. A percent sign is
// encoded only where it would read as an escape, so no two names collide.
var (
	unsafeInField      = regexp.MustCompile(`^\$|[.\x00]|^_id$|^_tidemark|__us$|__exact$|%[0-9A-F]{2}`)
	unsafeInCollection = regexp.MustCompile(`[$\x00]|^\.|\.$|^system\.|^_tidemark|%[0-9A-F]{2}`)
)

func escapeName(unsafe *regexp.Regexp, name string) string {
	// A switch maps every table while writes are held, and a match is slow.
	if !strings.HasPrefix(name, "_") && !strings.Contains(name, "__") && !strings.ContainsAny(name, "$.%\x00") {
		return name
	}
	return unsafe.ReplaceAllStringFunc(name, func(match string) string {
		return fmt.Sprintf("%%%02X%s", match[0], match[1:])
	})
}

func defaultField(column string) string { return escapeName(unsafeInField, column) }

func defaultCollection(table string) string {
	return shortened(escapeName(unsafeInCollection, table), table)
}

// shortened ends a collection's name that is too long with a hash of what it stands for.
func shortened(name, table string) string {
	if len(name) <= maxCollectionBytes {
		return name
	}
	hash := fmt.Sprintf("~%016x", xxh3.HashString(table))
	return strings.ToValidUTF8(name[:maxCollectionBytes-len(hash)], "") + hash
}

// fieldFault says why a user's path cannot be used, or returns "".
func fieldFault(path []string) string {
	if len(path) > maxPathDepth {
		return fmt.Sprintf("is nested more than %d deep", maxPathDepth)
	}
	if path[0] == idField {
		return "is in _id, which holds the primary key alone"
	}
	for _, name := range path {
		switch {
		case name == "":
			return "has an empty part"
		case name[0] == '$' || strings.Contains(name, "\x00"):
			return "has a part that starts with $ or holds NUL"
		case strings.HasPrefix(name, ReservedPrefix):
			return "has a part that starts with the reserved " + ReservedPrefix
		case strings.HasSuffix(name, microsSuffix) || strings.HasSuffix(name, exactSuffix):
			return "has a part that ends with the reserved " + microsSuffix + " or " + exactSuffix
		}
	}
	return ""
}

// collectionFault says why a user's collection name cannot be used, or returns "".
func collectionFault(name string) string {
	switch {
	case len(name) > maxCollectionBytes:
		return fmt.Sprintf("is longer than %d bytes", maxCollectionBytes)
	case strings.ContainsAny(name, "$\x00") || strings.Trim(name, ".") != name:
		return "holds $ or NUL, or starts or ends with a dot"
	case strings.HasPrefix(name, "system.") || strings.HasPrefix(name, ReservedPrefix):
		return "starts with a reserved prefix"
	}
	return ""
}
