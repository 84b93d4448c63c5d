/* Where a text first has any of some words, in one pass however many there are. It is part of scan.c.
 *
 * Each word is in one of eight groups. For each of a word's first three bytes, two tables say which groups
 * allow that byte's low and high half there. Only a place that passes all six is compared with words. */

#define PROBED 3
#define MOST_WORDS 256
#define WORTH_TABLES 512

typedef struct {
    Byte halves[PROBED][2][16];
    int count;
    struct {
        const Byte *text;
        Py_ssize_t size;
        Byte group;
    } words[MOST_WORDS];
} Sieve;

static inline Byte groups_at(const Sieve *s, const Byte *in, const Byte *end) {
    Byte groups = 0xFF;
    for (int i = 0; i < PROBED && in + i < end; i++)
        groups &= s->halves[i][0][in[i] & 15] & s->halves[i][1][in[i] >> 4];
    return groups;
}

static int word_at(const Sieve *s, const Byte *in, const Byte *end) {
    Byte groups = groups_at(s, in, end);
    for (int w = 0; groups && w < s->count; w++) {
        if (!(s->words[w].group & groups) || s->words[w].size > end - in) continue;
        Py_ssize_t same = 0;
        while (same < s->words[w].size && in[same] == s->words[w].text[same]) same++;
        if (same == s->words[w].size) return 1;
    }
    return 0;
}

#ifdef __x86_64__
typedef char Wide __attribute__((vector_size(32)));
typedef Byte WideBytes __attribute__((vector_size(32)));
typedef char Widest __attribute__((vector_size(64)));

/* How many bytes this processor can look up at once: 32 with AVX2, and 64 with AVX-512 BW and VBMI. */
static int lookup_width(void) {
    static int known = -1;
    if (known < 0) {
        unsigned a, b, c, d, saved;
        __asm__ volatile("cpuid" : "=a"(a), "=b"(b), "=c"(c), "=d"(d) : "a"(1), "c"(0));
        if (!(c >> 27 & 1)) return known = 0;
        __asm__ volatile("xgetbv" : "=a"(saved), "=d"(d) : "c"(0));
        __asm__ volatile("cpuid" : "=a"(a), "=b"(b), "=c"(c), "=d"(d) : "a"(7), "c"(0));
        if ((saved & 6) != 6 || !(b >> 5 & 1)) return known = 0;
        known = (saved & 0xE0) == 0xE0 && (b >> 30 & 1) && (c >> 1 & 1) ? 64 : 32;
    }
    return known;
}

/* As `sift`, with one table for each place, by a byte's low six bits. */
__attribute__((target("avx512bw,avx512vbmi"))) static const Byte *sift_widest(const Sieve *s, const Byte *in,
                                                                              const Byte *end) {
    Widest tables[PROBED] = {{0}};
    for (int w = 0; w < s->count; w++)
        for (int i = 0; i < PROBED; i++) {
            if (i < s->words[w].size) ((Byte *)&tables[i])[s->words[w].text[i] & 63] |= s->words[w].group;
            else tables[i] |= (char)s->words[w].group;
        }
    for (; end - in >= 64 + PROBED; in += 64) {
        Widest groups = ~(Widest){0};
        for (int i = 0; i < PROBED; i++) {
            Widest bytes, found;
            copy(&bytes, in + i, 64);
            __asm__("vpermb %2, %1, %0" : "=v"(found) : "v"(bytes), "v"(tables[i]));
            groups &= found;
        }
        for (uint64_t hits = __builtin_ia32_cvtb2mask512((Widest)(groups != 0)); hits; hits &= hits - 1)
            if (word_at(s, in + __builtin_ctzll(hits), end)) return in + __builtin_ctzll(hits);
    }
    return in;
}

/* Returns how far it got with no word. */
__attribute__((target("avx2"))) static const Byte *sift(const Sieve *s, const Byte *in, const Byte *end) {
    Wide tables[PROBED][2];
    for (int i = 0; i < PROBED * 4; i++) copy((Byte *)tables + 16 * i, (const Byte *)s->halves + 16 * (i / 2), 16);
    for (; end - in >= 32 + PROBED; in += 32) {
        Wide groups = ~(Wide){0};
        for (int i = 0; i < PROBED; i++) {
            WideBytes bytes;
            copy(&bytes, in + i, 32);
            groups &= __builtin_ia32_pshufb256(tables[i][0], (Wide)(bytes & 15));
            groups &= __builtin_ia32_pshufb256(tables[i][1], (Wide)(bytes >> 4));
        }
        for (uint32_t hits = ~(uint32_t)__builtin_ia32_pmovmskb256((Wide)(groups == 0)); hits; hits &= hits - 1)
            if (word_at(s, in + __builtin_ctz(hits), end)) return in + __builtin_ctz(hits);
    }
    return in;
}
#endif

/* Returns false with an exception set. */
static int append_bytes(PyObject *list, const Byte *from, const Byte *to) {
    PyObject *part = PyBytes_FromStringAndSize((const char *)from, to - from);
    int added = part && PyList_Append(list, part) == 0;
    Py_DecRef(part);
    return added;
}

static PyObject *split(PyObject *module, PyObject *arguments) {
    const Byte *in, *pair;
    Py_ssize_t size, pair_size, most;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#y#n", &in, &size, &pair, &pair_size, &most)) return NULL;
    if (pair_size != 2 || most < 0) return refuse("an argument is out of range");
    const Byte *from = in, *end = in + size;
    const int8_t first = (int8_t)pair[0], second = (int8_t)pair[1];
    PyObject *list = PyList_New(0);
    int sound = list != NULL;
    while (sound && most && end - in >= 2) {
        if (end - in > BLOCK) {
            Lanes here[4], next[4], any = {0};
            copy(here, in, BLOCK), copy(next, in + 1, BLOCK);
            for (int i = 0; i < 4; i++) any |= here[i] = (Lanes)((here[i] == first) & (next[i] == second));
            if (!bits_of(any)) {
                in += BLOCK;
                continue;
            }
            uint64_t hits = 0;
            for (int i = 0; i < 4; i++) hits |= bits_of(here[i]) << 16 * i;
            in += __builtin_ctzll(hits);
        } else if (in[0] != pair[0] || in[1] != pair[1]) {
            in++;
            continue;
        }
        sound = append_bytes(list, from, in);
        from = in += 2, most--;
    }
    if (sound && append_bytes(list, from, end)) return list;
    Py_DecRef(list);
    return NULL;
}

static PyObject *find_any(PyObject *module, PyObject *arguments) {
    const Byte *in, *words;
    Py_ssize_t size, start, words_size;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#ny#", &in, &size, &start, &words, &words_size)) return NULL;
    if (start < 0 || start > size) return refuse("an argument is out of range");
    Sieve s;
    s.count = 0;
    __builtin_memset(s.halves, 0, sizeof s.halves);
    int group = -1;
    for (const Byte *word = words, *at = words; at < words + words_size; at++) {
        if (*at != '\n') continue;
        if (at == word || s.count == MOST_WORDS) return refuse("a word is empty, or there are too many");
        group += !s.count || s.words[s.count - 1].text[0] != word[0] || word[0] == '"';
        Byte bit = (Byte)(1 << group % 8);
        s.words[s.count].text = word, s.words[s.count].size = at - word, s.words[s.count++].group = bit;
        for (int i = 0; i < PROBED; i++) {
            if (word + i < at) s.halves[i][0][word[i] & 15] |= bit, s.halves[i][1][word[i] >> 4] |= bit;
            else for (int half = 0; half < 16; half++) s.halves[i][0][half] |= bit, s.halves[i][1][half] |= bit;
        }
        word = at + 1;
    }
    const Byte *text = in, *end = in + size;
    in += start;
#ifdef __x86_64__
    if (lookup_width() == 64 && end - in >= WORTH_TABLES) in = sift_widest(&s, in, end);
    if (lookup_width()) in = sift(&s, in, end);
#endif
    while (in < end && !word_at(&s, in, end)) in++;
    return _Py_BuildValue_SizeT("n", in < end ? (Py_ssize_t)(in - text) : (Py_ssize_t)-1);
}

static PyObject *runs(PyObject *module, PyObject *arguments) {
    const Byte *in, *listed;
    Py_ssize_t size, count, most;
    char first;
    if (!_PyArg_ParseTuple_SizeT(arguments, "y#cy#n", &in, &size, &first, &listed, &count, &most)) return NULL;
    Byte allowed[256] = {0};
    while (count--) allowed[*listed++] = 1;
    if (allowed[(Byte)first]) return refuse("an argument is out of range");
    Byte *kept = PyMem_Malloc(2 * (size_t)size + 1), *out = kept; /* Two bytes or more become two more. */
    if (!kept) return PyErr_NoMemory();
    for (const Byte *end = in + size; in < end && (in = __builtin_memchr(in, first, (size_t)(end - in)));) {
        const Byte *start = in++;
        while (in < end && in - start <= most && allowed[*in]) in++;
        if (in == start + 1 || in == end) continue;
        copy(out, start, (size_t)(in + 1 - start));
        out += in + 1 - start;
        *out++ = '\n';
    }
    PyObject *result = PyBytes_FromStringAndSize((const char *)kept, out - kept);
    PyMem_Free(kept);
    return result;
}
