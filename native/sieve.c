/* Where a text first has any of some words, in one pass however many there are. It is part of scan.c.
 *
 * Each word is in one of eight groups. For each of a word's first three bytes, two tables say which groups
 * allow that byte's low and high half there. Only a place that passes all six is compared with words. */

#define PROBED 3
#define MOST_WORDS 256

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

static int has_avx2(void) {
    static int known = -1;
    if (known < 0) {
        unsigned a, b, c, d;
        __asm__ volatile("cpuid" : "=a"(a), "=b"(b), "=c"(c), "=d"(d) : "a"(1), "c"(0));
        if (!(c >> 27 & 1)) return known = 0;
        __asm__ volatile("xgetbv" : "=a"(a), "=d"(d) : "c"(0));
        if ((a & 6) != 6) return known = 0;
        __asm__ volatile("cpuid" : "=a"(a), "=b"(b), "=c"(c), "=d"(d) : "a"(7), "c"(0));
        known = b >> 5 & 1;
    }
    return known;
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
    if (has_avx2()) in = sift(&s, in, end);
#endif
    while (in < end && !word_at(&s, in, end)) in++;
    return _Py_BuildValue_SizeT("n", in < end ? (Py_ssize_t)(in - text) : (Py_ssize_t)-1);
}
