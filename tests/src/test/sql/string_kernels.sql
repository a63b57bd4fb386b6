-- Functions that read strings a word at a time, on the bytes around the letters and on other scripts.
CREATE TABLE kernel_strings (value text);
INSERT INTO kernel_strings VALUES ('@AZ[`az{ 09 @AZ[`az{'), (''), (NULL), ('ÁÚáú€Zz😀ÁÚáúAa'), ('aZ'), ('eight ch');

SELECT lower(value), upper(value), length(value), length(lower(value) || value) FROM kernel_strings;
--> @az[`az{ 09 @az[`az{|@AZ[`AZ{ 09 @AZ[`AZ{|20|40
--> NULL|NULL|NULL|NULL
--> az|AZ|2|4
--> eight ch|EIGHT CH|8|16
--> ||0|0
--> áúáú€zz😀áúáúaa|ÁÚÁÚ€ZZ😀ÁÚÁÚAA|14|28
