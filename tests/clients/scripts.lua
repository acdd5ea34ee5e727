-- One script on each line. Each runs with the keys k and l and the arguments 1 and two, in RESP2 and RESP3, and must get Valkey's reply.
-- Conversions to replies
return
return nil
return true
return false
return 3.99
return -3.99
return 2^53
return 1, 2
return 'a\0b\r\n'
return {1, 'two', {3, {}}, true, false, nil, 7}
return {KEYS, ARGV, #KEYS, #ARGV}
return {a = 1}
return {ok = 'fine\r\nreally'}
return {ok = 1}
return {err = 'MINE went\nwrong'}
return {err = 'word'}
return {err = '-DASH first'}
return {err = ''}
return {1, {err = 'INNER error'}, {ok = 'OK'}}
return {double = 1.5}
return {double = 1/0}
return {double = 1e100}
return {double = '1'}
return {big_number = '123456789012345678901234567890'}
return {verbatim_string = {format = 'md', string = 'text'}}
return {verbatim_string = {format = 'longer', string = 'text'}}
return {map = {a = {1}}}
return {set = {a = true}}
return function() end
return cjson.null
return setmetatable({}, {__index = function() return 1 end})
redis.setresp(3) return {true, false}
return redis.status_reply('GOOD')
return redis.error_reply('BAD thing')
return redis.error_reply('bad')
return redis.error_reply('-BAD thing\r\n')
return redis.error_reply('-bad')
return redis.error_reply('')
return redis.error_reply(1)
return redis.status_reply()
return {redis.error_reply('two words').err, redis.error_reply('one').err}
-- Calls
return redis.call('set', KEYS[1], ARGV[2])
return server.call('SET', KEYS[1], 'v').ok
return {redis.call('get', 'none') == false, redis.call('lpop', 'none', 2) == false}
redis.setresp(3) return {redis.call('get', 'none') == nil, redis.call('lpop', 'none', 2) == nil}
redis.call('rpush', 'l', 1, 1.5, -0.1, 1e15, 1e17, 2^53, 1e21, 1/3, 1e-7, 1/0, -1/0, 1700000000000 * 4096) return redis.call('lrange', 'l', 0, -1)
redis.call('hset', 'k', 'f', 'v') return redis.call('hgetall', 'k')
redis.call('hset', 'k', 'f', 'v') redis.setresp(3) return {redis.call('hgetall', 'k'), redis.call('hgetall', 'k').map.f}
redis.call('sadd', 'k', 'm') redis.setresp(3) return {redis.call('smembers', 'k'), redis.call('smembers', 'k').set.m}
redis.call('zadd', 'k', 1.5, 'm') return {redis.call('zscore', 'k', 'm'), redis.call('zrange', 'k', 0, -1, 'withscores'), redis.call('zpopmin', 'k', 1)}
redis.call('zadd', 'k', '-inf', 'm') redis.setresp(3) return {redis.call('zscore', 'k', 'm'), redis.call('zrange', 'k', 0, -1, 'withscores')}
redis.call('xadd', 'k', '1-1', 'f', 'v') return redis.call('xread', 'streams', 'k', 0)
redis.call('set', 'k', 'v', 'ex', 1000) return {redis.call('ttl', 'k'), redis.call('persist', 'k'), redis.call('pttl', 'k')}
redis.call('set', 'k', 'v') return redis.call('scan', 0)
redis.call('set', 'k', '9007199254740993') return redis.call('incrby', 'k', 0)
return {redis.call('ping'), redis.call('ping', 'a'), redis.call('echo', 'b'), #redis.call('time')}
redis.call('set', 'k', 0) redis.call('select', 3) return {redis.call('get', 'k'), redis.call('select', 0), redis.call('get', 'k')}
return redis.call('select', 16)
return {redis.call('blpop', 'none', 0), redis.call('bzpopmin', 'none', 0), redis.call('publish', 'channel', 'text')}
return redis.call('subscribe', 'channel')
local t = {} for i = 1, 7000 do t[i] = i end return redis.call('rpush', 'l', unpack(t))
redis.call('incrby', 'k', 'x') return 1
redis.call('incrby', 'k', 'x') error('later')
redis.call('incrby', 'k', 'x') while true do end
local n = redis.call('incrby', 'k', 'x') return n
return redis.call('incrby', 'k', 'x')
return redis.pcall('incrby', 'k', 'x')
return redis.pcall('incrby', 'k', 'x').err
redis.pcall('incrby', 'k', 'x') return redis.call('incr', 'k')
redis.call('set', 'k', 'v') return redis.pcall('lpop', 'k')
return {pcall(redis.call, 'incrby', 'k', 'x')}
return {pcall(function() redis.call('incrby', 'k', 'x') return 1 end)}
return {xpcall(function() redis.call('incrby', 'k', 'x') end, function(e) return type(e) end)}
return (coroutine.resume(coroutine.create(function() redis.call('incrby', 'k', 'x') end)))
return redis.call()
return redis.pcall()
return redis.call('nothing')
return redis.pcall('nothing', 'a')
return redis.call('get')
return redis.call('get', {})
return redis.pcall('set', 'k', nil)
return redis.call('set', 'k', true)
return redis.call('multi')
return redis.call('watch', 'k')
return redis.call('auth', 'a', 'b')
return redis.call('eval', 'return 1', 0)
return redis.call('script', 'flush')
-- The rest of `redis`
return {redis.sha1hex(''), redis.sha1hex(12)}
return redis.sha1hex()
return {redis.LOG_DEBUG, redis.LOG_VERBOSE, redis.LOG_NOTICE, redis.LOG_WARNING, redis.log(redis.LOG_DEBUG, 'a', 'b')}
return redis.log(1)
return redis.log('a', 'b')
return redis.log(9, 'b')
return {redis.REPL_NONE, redis.REPL_AOF, redis.REPL_SLAVE, redis.REPL_REPLICA, redis.REPL_ALL, redis.replicate_commands(), redis.set_repl(redis.REPL_ALL)}
return {type(redis.REDIS_VERSION), type(redis.REDIS_VERSION_NUM), redis.acl_check_cmd('get', 'k')}
return redis.setresp(4)
return redis.setresp()
-- Errors, and what a script may touch
error('plain')
error('CODE first', 0)
error({err = 'MINE went wrong'})
error(redis.error_reply('MINE too'))
error({})
error()
error(7)
assert(false, 'asserted')
local t = nil return t.x
return 1 + {}
return 'a' < 1
return missing
return io
return require
return dofile
return loadfile
return print
return debug
return package
return setfenv
return getfenv
return newproxy
return os.execute
return type(os.clock())
created = 1
type = 1
KEYS = 1
KEYS[1] = 'changed' return KEYS
redis.call = 1
string.added = 1
cjson.encode = 1
_G.x = 1
rawset(_G, 'x', 1)
setmetatable(_G, {})
getmetatable('').__index.len = 1
return {pcall(error, {err = 'as text'})}
return {pcall(error, 'plain')}
return loadstring('return 1 + 1')()
return loadstring('return redis.call("incr", KEYS[1])')()
return loadstring(string.dump(function() end)) == nil
return (
return 1 1
x = = 1
return 'unfinished
-- The language and its own libraries
return {_VERSION, tostring(1e15), tostring(1e14), tostring(0.1), tostring(2^53), 10 / 2 .. '', tonumber('0x10'), tonumber(' 5 '), tonumber('z', 36)}
return {string.format('%5.2f|%d|%s|%q|%x|%g|%05d|%.0f', 1.005, 2^40, 'a', 'b\n', 255, 1e20, 42, 2^60), ('x'):rep(3), ('Ab'):upper()}
return {string.find('a.b', '.', 1, true), string.match('k:12', '(%a):(%d+)'), string.gsub('hello', 'l+', '<%0>')}
local t = {} for w in string.gmatch('a,b,,c', '[^,]*') do t[#t + 1] = w end return t
local t = {3, 1, 2} table.sort(t, function(a, b) return a > b end) table.insert(t, 1, 9) table.remove(t) return table.concat(t, '-')
return {math.floor(-1.5), math.ceil(1.2), math.max(1, '5'), math.fmod(-7, 3), -7 % 3, tostring(math.huge), select('#', 1, nil)}
local n = math.random(5, 6) return n == 5 or n == 6
local next = coroutine.wrap(function() for i = 1, 2 do coroutine.yield(redis.call('incr', 'k')) end end) return {next(), next()}
local sum = 0 for key, value in pairs({1, 2, x = 3}) do sum = sum + value end for key in pairs(bit) do sum = sum + 10 end return sum
local o = {n = {v = 1}} function o.n:add(k) self.v = self.v + k return self end function o.get() return o.n.v end return o.n:add(2):add(3).v + o.get()
local function old(a, ...) return {a, arg.n, arg[2]} end return old(1, 2, 3)
local function down(n) if n == 0 then return 'end' end return down(n - 1) end return down(30000)
local t = loadstring('return {' .. string.rep('7,', 26000) .. '...}')(8, 9) return {#t, t[26000], t[26002]}
local t = {} for i = 1, 300 do t[i] = 'k' .. i .. '=' .. i end return loadstring('local t = {' .. table.concat(t, ',') .. '} t.z = t.k300 + 0.5 return ("x"):rep(2) .. t.z')()
return loadstring('return ' .. string.rep('KEYS,', 300) .. '1') == nil
return {loadstring('KEYS() = 1') == nil, loadstring('(KEYS) = 1') == nil, loadstring('a, KEYS() = 1') == nil, loadstring('KEYS') == nil, loadstring('while 1 do local function f() break end end') == nil}
local i, t = 1, {} i, t[i] = i + 1, 20 t[i], i = 30, 9 return t
local all, i = {}, 0 repeat local n = i i = i + 1 all[i] = function() return n end until n > 0 return {all[1](), all[2]()}
local m = {__add = function() return 1 end, __concat = function() return 2 end, __eq = function() return 1 end, __lt = function() end, __call = function(_, a) return a end, __unm = function() return 6 end} local a, b = setmetatable({}, m), setmetatable({}, m) return {a + 1, 'x' .. 'y' .. a, a == b, a < b, a <= b, a(5), -a}
local t = {} for i = 1, 7999 do t[i] = i end local fits = pcall(unpack, t) t[8000] = 1 return {fits, pcall(unpack, t)}
return unpack({}, 1, 7998)
return string.rep()
return ('x'):bad()
return tonumber()
-- cjson
return cjson.encode({1, 'a', true, false, cjson.null, {}, {a = {1.5}}})
return cjson.encode('"\\/\b\f\n\r\t\0\31\127\200')
return {cjson.encode(1e15), cjson.encode(1700000000000), cjson.encode(0.1), cjson.encode(1/3), cjson.encode(nil), cjson.encode(-2^63)}
return {cjson.encode({[1] = 1, [4] = 4}), cjson.encode({[0] = 1}), cjson.encode({[1.5] = 1})}
return cjson.encode({[1] = 1, [100] = 2})
return cjson.encode({[true] = 1})
return cjson.encode(type)
return cjson.encode(1/0)
return cjson.encode()
local t = {} t[1] = t return cjson.encode(t)
return cjson.decode(' [1, -2.5e1, "a", true, false, null, [], {"k": 1}] ')
return {cjson.decode('{"a":{"b":[7]}}').a.b[1], cjson.decode('null') == cjson.null, type(cjson.null), cjson.decode(12)}
return cjson.decode('"\\u00e9\\ud83d\\ude00\\u0000\\n\\/\255"')
return {tostring(cjson.decode('-Infinity')), cjson.decode('0x10'), cjson.decode('+1'), cjson.decode('01')}
return cjson.decode('')
return cjson.decode('[1,]')
return cjson.decode('[1 2]')
return cjson.decode('{"a" 1}')
return cjson.decode('{"a":1 "b"}')
return cjson.decode('{1:1}')
return cjson.decode('1 1')
return cjson.decode('1e')
return cjson.decode('-')
return cjson.decode('nope')
return cjson.decode('"open')
return cjson.decode('"\\x"')
return cjson.decode('"\\ud83d"')
return cjson.decode(string.rep('[', 1001))
return cjson.decode({})
return cjson.decode(false)
return {pcall(cjson.decode, '{')}
local json = cjson.new() json.encode_sparse_array(true) json.encode_number_precision(3) return {json.encode({[100] = 1/3}), cjson.encode(1/3)}
local json = cjson.new() json.encode_max_depth(1) return json.encode({{}})
return {cjson.encode_max_depth(), cjson.decode_max_depth(), cjson.encode_number_precision(), cjson.encode_sparse_array()}
-- cmsgpack
return cmsgpack.pack(0, 127, 128, 255, 256, 65535, 65536, 2^32, 2^53, -1, -32, -33, -128, -129, -32768, -32769, -2^31, -2^31 - 1)
return cmsgpack.pack(1.5, 0.1, 1/0, 2^64, true, false, nil, type, cjson.null)
return cmsgpack.pack('', string.rep('a', 31), string.rep('a', 32), string.rep('a', 256))
return cmsgpack.pack({}, {1, {2}}, {a = 1}, {[2] = 1}, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16})
local t = {} t[1] = t return cmsgpack.pack(t)
return cmsgpack.pack()
return {cmsgpack.unpack(cmsgpack.pack(1, -200, 70000, -2^40, 'a', {1, {2}}, true))}
return {cmsgpack.unpack(cmsgpack.pack({a = {b = 5}})).a.b, tostring(cmsgpack.unpack('\202\63\192\0\0')), #cmsgpack.unpack(cmsgpack.pack(string.rep('a', 70000)))}
local t = cmsgpack.unpack('\147\1\192\3') return {t[1], t[2] == nil, t[3]}
return {cmsgpack.unpack('')}
return cmsgpack.unpack('\146\1')
return cmsgpack.unpack('\221\0\255\255\255')
return cmsgpack.unpack('\193')
return cmsgpack.unpack('\196\1a')
return {cmsgpack.unpack_one('\1\2\3')}
return {cmsgpack.unpack_one('\1\2\3', 2)}
return {cmsgpack.unpack_limit('\1\2\3', 2)}
return {cmsgpack.unpack_limit('\1\2\3', 2, 1)}
return {cmsgpack.unpack_one('\1', 5)}
-- bit
return {bit.tobit(2^32 + 5), bit.tobit(2^31), bit.tobit(1.5), bit.tobit(2.5), bit.bnot(0), bit.band(7, 6, '12'), bit.bor(1, 2, 4), bit.bxor(5, 1)}
return {bit.lshift(1, 31), bit.lshift(1, 33), bit.rshift(-1, 28), bit.arshift(-256, 4), bit.rol(0x12345678, 12), bit.ror(1, 1), bit.bswap(0x12345678)}
return {bit.tohex(255), bit.tohex(-1, -4), bit.tohex(0x1234, 2), bit.tohex(1, 20), bit.tohex(1, 0), bit.tohex(65535, -2147483648)}
return bit.band()
return bit.bor(1, {})
-- struct
return struct.pack('bBhHlLi', -1, 255, -2, 65535, -3, 4, 5)
return struct.pack('>i2<i3>I8 x T', 258, -2, 2^40, 1)
return struct.pack('>fd<fd', 1.5, 0.1, 1.5, 0.1)
return struct.pack('sc2c0c', 'ab', 'cde', 'fg', 'hi')
return struct.pack('!4 b i b d !2 b l', 1, 2, 3, 4, 5, 6)
return {struct.unpack('>bBhI3', '\255\255\255\254\1\2\3')}
return {struct.unpack('Bc0sc2', '\2abcd\0ef')}
return {struct.unpack('<d', struct.pack('x<d', 12), 2)}
return {struct.size('bhi'), struct.size('!bhid'), struct.size('c5x')}
return struct.size('s')
return struct.size('c0')
return struct.pack('q', 1)
return struct.pack('i33', 1)
return struct.pack('!3i', 1)
return struct.pack('c3', 'a')
return struct.pack('i99999999999', 1)
return struct.unpack('i', 'ab')
return struct.unpack('s', 'ab')
return struct.unpack('c0', 'ab')
return struct.unpack('b', 'a', 0)
-- Operators, and long strings as keys wherever they come from
local a, b = 5.3, 0.1 return {tostring(a % b), tostring(2^60 % 1000003), 7 % a % 2, '9' % b .. ''}
local a = 9 local function f() a = 20 return 7 end return a % f()
local a, t = 1, {} return a % t.x
local a, b = 1 return a .. b .. 'c'
local a = 1 return (a % 2).x
return #string.dump(function(a) return a % 2 .. 'x' end) > 0
local k = 'a key that has more than thirty-two bytes' local t = {[k] = 1} return {t[k:sub(1, 9) .. k:sub(10)], t[k:upper():lower()], t[table.concat({k})], t[cjson.decode(cjson.encode(k))], t[(k:gsub('a', 'a'))]}
local function f() return #f end local _, e = pcall(f) local t = {[e .. ''] = 1} return {t[e], t[select(2, coroutine.resume(coroutine.create(f)))], xpcall(f, function(e) return t[e] end)}
local function f() error('up', 2) end local function g() return f() end return {select(2, pcall(g)), select(2, pcall(function() f() end))}
xpcall(error, function() error({err = 'OLD error'}) end) local x return x.y
local f xpcall(error, function() local kept = 7 f = function() return kept end error('again') end) local t = {unpack({}, 1, 40)} return f()
local lengths = {} for holes = 0, 127 do local packed = '\151' for at = 0, 6 do packed = packed .. (bit.band(holes, 2^at) > 0 and '\192' or '\1') end lengths[holes + 1] = #cmsgpack.unpack(packed) end return lengths
