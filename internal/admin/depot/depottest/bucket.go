package depottest

import (
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

// upload is one in parts that has not been completed.
type upload struct {
	key   string
	parts map[int][]byte
}

// Uploads counts those that are neither completed nor aborted.
func (s *Server) Uploads() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.uploads)
}

// Do carries out a request.
func (s *Server) Do(r Request) Answer {
	s.mu.Lock()
	defer s.mu.Unlock()
	sum := md5.Sum(r.Data)
	switch query, stated := r.URL.Query(), r.Header.Get("Content-Md5"); {
	case stated != "" && stated != base64.StdEncoding.EncodeToString(sum[:]):
		return Refusal(http.StatusBadRequest, "BadDigest")
	case query.Has("uploads") && r.Method == http.MethodPost:
		id := rand.Text()
		s.uploads[id] = &upload{r.Key, map[int][]byte{}}
		return document("InitiateMultipartUploadResult", "<UploadId>"+id+"</UploadId>")
	case query.Has("uploads"):
		return s.listUploads(query.Get("prefix"))
	case query.Has("uploadId"):
		return s.goOn(r, query.Get("uploadId"))
	case r.Method == http.MethodPut:
		return s.put(r, r.Data)
	case r.Method == http.MethodDelete:
		s.remove(r.Key, query.Get("versionId"))
		return Answer{Status: http.StatusNoContent}
	case query.Has("versions"):
		return s.listVersions(query.Get("prefix"))
	case r.Key == "":
		return s.list(query.Get("prefix"), query.Get("start-after"))
	}
	return s.get(r)
}

func document(name, contents string) Answer {
	return Answer{Status: http.StatusOK, Body: fmt.Appendf(nil, "<%s>%s</%[1]s>", name, contents)}
}

func tagOf(data []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(data)) }

func (s *Server) get(r Request) Answer {
	data, exists := s.files[r.Key]
	if !exists {
		return Refusal(http.StatusNotFound, "NoSuchKey")
	}
	a, start := Answer{Status: http.StatusOK, Header: http.Header{"Etag": {tagOf(data)}}}, 0
	if _, err := fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &start); err == nil {
		if start >= len(data) {
			return Refusal(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		}
		a.Status = http.StatusPartialContent
		a.Header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, len(data)-1, len(data)))
	}
	a.Body = slices.Clone(data[start:])
	return a
}

func (s *Server) put(r Request, data []byte) Answer {
	old, exists := s.files[r.Key]
	switch absent, match := r.Header.Get("If-None-Match") != "", r.Header.Get("If-Match"); {
	case s.conditions == Ignores:
	case s.conditions == Refuses && (absent || match != ""):
		return Refusal(http.StatusNotImplemented, "NotImplemented")
	case match != "" && !exists:
		return Refusal(http.StatusNotFound, "NoSuchKey")
	case absent && exists || match != "" && match != tagOf(old):
		return Refusal(http.StatusPreconditionFailed, "PreconditionFailed")
	}
	s.files[r.Key] = data
	return document("CompleteMultipartUploadResult", "<Bucket>bucket</Bucket>")
}

func (s *Server) goOn(r Request, id string) Answer {
	u := s.uploads[id]
	if u == nil {
		return Refusal(http.StatusNotFound, "NoSuchUpload")
	}
	if r.Method == http.MethodPut {
		number, _ := strconv.Atoi(r.URL.Query().Get("partNumber"))
		u.parts[number] = r.Data
		return Answer{Status: http.StatusOK}
	}
	if delete(s.uploads, id); r.Method == http.MethodDelete {
		return Answer{Status: http.StatusNoContent}
	}
	var data []byte
	for _, number := range slices.Sorted(maps.Keys(u.parts)) {
		data = append(data, u.parts[number]...)
	}
	return s.put(r, data)
}

func (s *Server) list(prefix, after string) Answer {
	var entries []string
	for _, key := range slices.Sorted(maps.Keys(s.files)) {
		rest, inside := strings.CutPrefix(key, prefix)
		switch folder, _, deeper := strings.Cut(rest, "/"); {
		case !inside || key <= after:
		case deeper:
			entries = append(entries, "<CommonPrefixes><Prefix>"+prefix+folder+"/</Prefix></CommonPrefixes>")
		default:
			entries = append(entries, "<Contents><Key>"+key+"</Key></Contents>")
		}
	}
	return document("ListBucketResult", strings.Join(slices.Compact(entries), ""))
}

func (s *Server) listUploads(prefix string) Answer {
	var entries strings.Builder
	for id, u := range s.uploads {
		if strings.HasPrefix(u.key, prefix) {
			fmt.Fprintf(&entries, "<Upload><Key>%s</Key><UploadId>%s</UploadId></Upload>", u.key, id)
		}
	}
	return document("ListMultipartUploadsResult", entries.String())
}
