"""Prints the mean microseconds that a write spends in each stage."""
import bisect, collections, glob, os, struct, sys
P = []
for f in glob.glob(sys.argv[1] + '/*'):
    d = collections.defaultdict(list)
    for t, k, a, b in struct.iter_unpack('4q', (x := open(f, 'rb').read())[:len(x) // 32 * 32]):
        d[chr(k)].append((a, t, b))
    P.append(d)
    os.remove(f)
cl, pr = max(P, key=lambda d: len(d['s'])), max(P, key=lambda d: len(d['t']))
secs = [d for d in P if d is not pr and len(d['f']) > 100]
def first(l, a): return l[bisect.bisect_left(l, (a,))]
def disk(d, pos):
    _, f, mark = first(d['f'], pos)
    return [f, first(d['b'], mark)[1], first(d['e'], mark)[1], first(d['y'], pos)[1]]
S, K, T = ({e[0]: e for e in l} for l in (cl['s'], cl['p'], pr['t']))
known = min(d[k][-1][0] for d, k in [(pr, 'c')] + [(d, 'y') for d in secs])
A = [a for a in cl['a'] if a[2] < known]
A = A[len(A) // 4:-200]
names = 'pack toPrimary lock+take gather toSecondary syncWait sync syncToAck toCommit toClient'.split()
sums, own = [0] * len(names), 0
for call, at, pos in A:
    mine, s = disk(pr, pos), max((disk(d, pos) for d in secs), key=lambda x: x[3])
    own += mine[3] > s[3]
    ts = [S[call][1], K[call][1], T[call][1] - T[call][2], T[call][1], mine[0], *s, first(pr['c'], pos)[1], at]
    sums = [x + b - a for x, a, b in zip(sums, ts, ts[1:])]
t0, t1 = A[0][1], A[-1][1]
n = A[-1][2] - A[0][2]
cycle = 256 * (t1 - t0) / n / 1e3
def within(l): return [e for e in l if t0 < e[1] < t1]
print('cycle %d: caller %d' % (cycle, cycle - sum(sums) / len(A) / 1e3), *('%s %d' % (k, x / len(A) / 1e3) for k, x in zip(names, sums)))
print('  batch %d sync %d commit %d step %d ownLast %d%% lock' % (n / len(within(pr['f'])), n / len(within(secs[0]['b'])), n / len(within(pr['c'])), n / len(within(pr['L'])), 100 * own / len(A)),
      *('%d%%' % (100 * sum(e[0] for e in within(d['L'])) / (t1 - t0)) for d in (pr, secs[0])))
def allocs(d):
    (a, t, b), *_, (c, u, e) = within(d['M'])
    writes = 8 * sum(t < x[1] < u for x in A)
    return '%.1f/%dB' % ((c - a) / writes, (e - b) / writes)
print('  allocs', *map(allocs, (cl, pr, secs[0])))
