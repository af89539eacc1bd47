package depottest

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// The ids of a file's versions.
const dataVersion, markerVersion = "data", "marker"

// KeepVersions makes a delete that names no version only hide its file behind a marker.
func (s *Server) KeepVersions() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removed = map[string][]string{}
}

// Versions counts those that are left of a removed file, with its marker.
func (s *Server) Versions(key string) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.removed[key])
}

func (s *Server) remove(key, version string) {
	switch delete(s.files, key); {
	case s.removed == nil:
	case version == "":
		s.removed[key] = []string{markerVersion, dataVersion}
	default:
		s.removed[key] = slices.DeleteFunc(s.removed[key], func(id string) bool { return id == version })
	}
}

// listVersions puts the markers after all the data, as S3's schema allows. Amazon keeps both in one order of keys.
func (s *Server) listVersions(prefix string) Answer {
	versions := maps.Collect(maps.All(s.removed))
	for key := range s.files {
		versions[key] = []string{dataVersion}
	}
	kinds := map[string]string{dataVersion: "Version", markerVersion: "DeleteMarker"}
	entries := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(versions)) {
		for i, id := range versions[key] {
			if strings.HasPrefix(key, prefix) {
				entries[id] += fmt.Sprintf("<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%t</IsLatest></%[1]s>", kinds[id], key, id, i == 0)
			}
		}
	}
	return document("ListVersionsResult", entries[dataVersion]+entries[markerVersion])
}
